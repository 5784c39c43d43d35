#!/usr/bin/env bash
# Drains a namespace with standard tools, for comparison with mover. See docs/benchmark.md.
# Usage: drain.sh FUNCTION [ARGUMENT...]
#
# The working directory holds source/R and destination/R for each replica R, and names.txt, which
# lists the repositories (*.git) and volumes (*.img), largest first. There are no writers, so a
# comment marks each point at which a production script would lock or switch a resource.
set -euo pipefail
export GIT_CONFIG_NOSYSTEM=1 GIT_CONFIG_GLOBAL=/dev/null

SCRIPT="$(readlink -f "${BASH_SOURCE[0]}")"
REPLICAS=(1 2 3)

# Calls function $2, with any further arguments, on batches of $1 lines of stdin, with two workers per core.
run_parallel() {
  xargs --no-run-if-empty --max-procs="$((2 * $(nproc)))" --max-lines="$1" bash "$SCRIPT" "${@:2}"
}

# Calls function $1 for all replicas concurrently, with the replica as its first argument.
run_on_replicas() {
  local replica process_id process_ids=()
  for replica in "${REPLICAS[@]}"; do
    "$1" "$replica" "${@:2}" &
    process_ids+=($!)
  done
  for process_id in "${process_ids[@]}"; do wait "$process_id"; done
}

sync_copies() {
  (cd "destination/$1" && find "${@:2}" -exec sync . {} +)
}

# rsync would read every hole, whereas cp and qemu-img skip them.
copy_volume() {
  cp --sparse=always --reflink=never "source/$1/$2" "destination/$1/$2"
  sync_copies "$@"
  qemu-img compare -q -f raw -F raw "source/$1/$2" "destination/$1/$2"
}

move_volume() {
  # The volume is locked for the whole copy.
  run_on_replicas copy_volume "$1"
}

run_rsync() {
  local names=("${@:2}")
  rsync --archive --inplace --delete "${names[@]/#/source/$1/}" "destination/$1/"
}

verify_checksums() {
  local names=("${@:2}") differences
  differences="$(rsync --recursive --checksum --dry-run --delete --itemize-changes \
    "${names[@]/#/source/$1/}" "destination/$1/")"
  [[ -z "$differences" ]] || {
    echo "replica $1 differs from its source: $differences" >&2
    return 1
  }
}

move_with_rsync() {
  run_on_replicas run_rsync "$@"
  # Lock.
  run_on_replicas run_rsync "$@"
  # One syncfs is faster than an fsync per file, except for a single repository.
  if (($# > 1)); then sync --file-system .; else run_on_replicas sync_copies "$@"; fi
  run_on_replicas verify_checksums "$@"
  # Switch.
}

clone_repository() {
  local source_refs destination_refs
  git -c core.fsync=none clone --quiet --mirror --no-local --template= "source/$1/$2" "destination/$1/$2"
  source_refs="$(git -C "source/$1/$2" show-ref)"
  destination_refs="$(git -C "destination/$1/$2" show-ref)"
  [[ "$source_refs" == "$destination_refs" ]]
}

move_with_clone() {
  # The repository is locked for the whole copy.
  run_on_replicas clone_repository "$1"
  sync --file-system .
}

# Moves resources with function $1, then deletes their sources.
move_and_delete() {
  local replica names=("${@:2}")
  "$@"
  for replica in "${REPLICAS[@]}"; do rm -rf "${names[@]/#/source/$replica/}"; done
}

# Moves the repositories in batches of $1 with function $2, beside the volumes.
drain_source() {
  sed -n '/\.img$/p' names.txt | run_parallel 1 move_and_delete move_volume &
  # Round-robin assignment puts the largest repositories in different batches.
  local batch_count=$((($(wc -l <names.txt) + $1 - 1) / $1))
  awk -v count="$batch_count" '/\.git$/ { print line_index++ % count, $0 }' names.txt |
    sort --stable --numeric-sort --key=1,1 | cut -d ' ' -f 2 | run_parallel "$1" move_and_delete "$2"
  wait $!
}

copy_template() {
  cp --archive --sparse=auto --reflink=never template "source/$1"
}

reset_namespaces() {
  rm -rf source destination
  mkdir -p source "${REPLICAS[@]/#/destination/}"
  run_on_replicas copy_template
  sync --file-system .
}

"$@"

#!/usr/bin/env bash
# Times `volume copy` on a new cluster with three namespaces, beside `qemu-img convert`, and
# `repo copy` of a bare repository beside `git clone`. See docs/benchmark.md.
set -euo pipefail

if (($# < 1 || $# > 5)); then
  echo "usage: copies.sh NEW_DIRECTORY [TEMPLATE_MIB [COPY_COUNT [RUN_COUNT [BARE_REPOSITORY]]]]" >&2
  exit 2
fi
directory="$1" template_mib="${2:-49}" copy_count="${3:-20}" run_count="${4:-3}" repository="${5:-}"
launcher="${MOVER_LAUNCHER:-$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/../bin/mover}"

mkdir "$directory"
export MOVER_CLUSTER="$directory/cluster"
trap '"$launcher" cluster down >/dev/null; rm -rf "$directory"' EXIT
"$launcher" cluster up --namespaces 3 --gateways 1 --set sweep.deletedRetention=0s >/dev/null
head -c "${template_mib}M" /dev/urandom >"$directory/template.raw"
truncate --size 8G "$directory/template.raw"
"$launcher" volume import "$directory/template.raw" --name bench/template >/dev/null
template_uri="$("$launcher" volume attach bench/template --json | jq -r .nbdUri)"
[[ -z $repository ]] || "$launcher" repo import "$repository" --name bench/upstream >/dev/null

copy_volume() { "$launcher" volume copy bench/template "copy/$1" --wait; }
copy_repository() { "$launcher" repo copy bench/upstream "copy/$1" --wait; }

convert_volume() {
  "$launcher" volume create "copy/$1" --size 8GiB
  qemu-img convert -n -W --target-is-zero -f raw -O raw "$template_uri" \
    "$("$launcher" volume attach "copy/$1" --json | jq -r .nbdUri)"
}

# One durable replica, where mover writes three.
convert_file() { qemu-img convert -t writeback -f raw -O raw "$directory/template.raw" "$directory/files/$1"; }
clone_repository() { git clone --quiet --bare --no-hardlinks "$repository" "$directory/files/$1" && sync -f "$directory"; }

delete_copies() {
  for kind_and_verb in "volume close" "repo delete"; do
    "$launcher" "${kind_and_verb% *}" list --prefix copy/ --json | jq -r '.[].name' |
      xargs -r -P 8 -n 1 "$launcher" "${kind_and_verb% *}" "${kind_and_verb#* }" >/dev/null
  done
  "$launcher" sweep run >/dev/null
  rm -rf "$directory/files"
  sync -f "$directory"
}

# Prints the seconds that the function $1 takes for all copies at once.
time_copies() {
  local pids=() start_micros
  mkdir "$directory/files"
  start_micros="${EPOCHREALTIME/./}"
  for ((index = 0; index < copy_count; index++)); do
    "$1" "$1-$run-$index" >/dev/null &
    pids+=($!)
  done
  for pid in "${pids[@]}"; do wait "$pid"; done
  printf '%s %.2f s; ' "$1" "$((${EPOCHREALTIME/./} - start_micros))e-6"
  delete_copies
}

for ((run = 1; run <= run_count; run++)); do
  printf '%d x %d MiB: ' "$copy_count" "$template_mib"
  for method in copy_volume convert_volume convert_file ${repository:+copy_repository clone_repository}; do
    time_copies "$method"
  done
  echo
done

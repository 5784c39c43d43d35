# shellcheck shell=bash
# The settings and final checks that check-power-loss and check-machines share.

# Prints the settings for seed $1, one KEY=VALUE on each line. Odd seeds truncate the logs early.
list_settings() {
  printf '%s\n' sweep.{oldCopy,deleted}Retention=0s sweep.interval=2s scrub.interval=3s storage.reservedSpace=32MiB
  if (($1 % 2)); then
    printf '%s\n' log.{checkpoint,retention}Size=1MiB log.checkpointInterval=2s log.retentionTime=1s
  else
    printf '%s\n' log.{checkpoint,retention}Size=64MiB
  fi
}

# Shows each resource, which flushes its replicas. $1 is a gateway's URL, and the rest are curl's options.
flush_replicas() {
  local kind page cursor api=(curl --silent --show-error --fail --noproxy '*' "${@:2}")
  for kind in repositories volumes; do
    cursor=""
    while true; do
      page="$("${api[@]}" --get ${cursor:+--data-urlencode "cursor=$cursor"} "$1/api/v1/$kind")"
      jq -r '.items[].name' <<<"$page" |
        xargs --max-procs 8 -I NAME "${api[@]}" "$1/api/v1/$kind/show?name=NAME" >/dev/null
      cursor="$(jq -r '.nextCursor // ""' <<<"$page")"
      [[ -n "$cursor" ]] || break
    done
  done
}

print_replica_content() {
  if [[ -e $1/HEAD ]]; then
    git --git-dir "$1" fsck --no-dangling >&2 && git --git-dir "$1" for-each-ref
  else
    cat "$1/data"
  fi
}

# Prints the copy id and the checksum, or "corrupt", of each replica directory in "$@".
list_replica_checksums() {
  local replica checksum
  for replica; do
    checksum=$(print_replica_content "$replica" | sha256sum) || checksum=corrupt
    echo "${replica##*/} ${checksum%% *}"
  done
}

# Reads the output of list_replica_checksums, and prints each copy that lacks three equal replicas.
find_replica_violations() {
  sort | uniq --count | awk '$1 != 3 || $3 == "corrupt" { print "copy " $2 " has " $1 " replicas with checksum " $3 }'
}

# A repair from a peer would hide a lost file from the clients, so damage in the logs "$@" is a violation.
find_log_violations() {
  grep -E ' ERROR |DAMAGED|UNREADABLE' "$@" || true
}

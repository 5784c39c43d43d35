#!/usr/bin/env bash
# Drains namespaces of an existing cluster, and sweeps back to back until they hold no copy.
# Prints one JSON line per sweep and per drain, then the total time. Needs mover and jq in PATH.
set -euo pipefail

TIMEOUT_SECONDS=1800
IFS=, read -r -a namespaces <<<"${1:?usage: drain-and-sweep.sh NS[,NS...] [OPTIONS OF drain start]}"
shift

count_copies() {
  mover namespace list --json |
    jq '[.. | objects | select(.name | IN($ARGS.positional[])) | .copyCount] | add' --args "${namespaces[@]}"
}

for namespace in "${namespaces[@]}"; do
  mover drain start "$namespace" "$@" >&2
done
while :; do
  # A fault may fail either request; the next iteration repeats them.
  mover sweep run --json | jq --compact-output 'del(.reclaimed, .kept) | .unexplained |= .[:10]' || true
  copy_count="$(count_copies)" || copy_count="an unknown number of"
  [[ "$copy_count" != 0 ]] || break
  ((SECONDS < TIMEOUT_SECONDS)) || {
    echo "$copy_count copies remain after $TIMEOUT_SECONDS s" >&2
    exit 1
  }
done
elapsed_seconds=$SECONDS
for namespace in "${namespaces[@]}"; do
  mover drain show "$namespace" --json | jq --compact-output .
done
echo "{\"elapsedSeconds\": $elapsed_seconds}"

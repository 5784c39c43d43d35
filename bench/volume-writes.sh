#!/usr/bin/env bash
# Prints the rate of durable 4 KiB writes to the volumes of a new cluster with one namespace.
# See docs/benchmark.md.
set -euo pipefail

if (($# < 2 || $# > 4)); then
  echo "usage: volume-writes.sh NEW_DIRECTORY QUEUE_DEPTH[,QUEUE_DEPTH...] [VOLUME_COUNT [SECONDS]]" >&2
  exit 2
fi
directory="$1" volume_count="${3:-1}" duration_seconds="${4:-6}"
IFS=, read -r -a queue_depths <<<"$2"
launcher="${MOVER_LAUNCHER:-$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/../bin/mover}"

mkdir "$directory"
export MOVER_CLUSTER="$directory/cluster"
trap '"$launcher" cluster down >/dev/null; rm -rf "$directory"' EXIT
"$launcher" cluster up --namespaces 1 --gateways 1 >/dev/null

# A job file keeps the exports' tokens out of the arguments.
for ((index = 0; index < volume_count; index++)); do
  "$launcher" volume create "bench/volume-$index" --size 256MiB >/dev/null
  echo "[volume-$index]"
  echo "uri=$("$launcher" volume attach "bench/volume-$index" --json | jq -r .nbdUri)"
done >"$directory/exports"

# Prints the writes per second of all volumes, with the fio options "$@".
run_fio() {
  printf '%s\n' '[global]' ioengine=nbd group_reporting size=256m "$@" |
    cat - "$directory/exports" >"$directory/job.fio"
  # The NBD engine prints notices before the report.
  fio --output-format=json "$directory/job.fio" | sed -n '/^{/,$p' | jq '.jobs[0].write.iops | round'
}

run_fio rw=write bs=1m iodepth=16 >/dev/null
for queue_depth in "${queue_depths[@]}"; do
  rate="$(run_fio rw=randwrite bs=4k "iodepth=$queue_depth" time_based \
    "runtime=$duration_seconds" "ramp_time=$((duration_seconds / 2))")"
  echo "depth $queue_depth: $rate writes/s"
done

#!/usr/bin/env bash
# Times reads and durable writes of a volume through fio and qemu-img, beside qemu-nbd on the same disk,
# and small writes beside the same hops in C. See docs/benchmark.md.
set -euo pipefail

if (($# < 1 || $# > 3)); then
  echo "usage: volume-peers.sh NEW_DIRECTORY [SERVER[,SERVER] [SECONDS]]; the servers are mover, qemu-nbd and hops" >&2
  exit 2
fi
directory="$1" duration_seconds="${3:-3}"
IFS=, read -r -a servers <<<"${2:-mover,qemu-nbd,hops}"
script_directory="$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")"
launcher="${MOVER_LAUNCHER:-$script_directory/../bin/mover}"
data_mib=512

mkdir "$directory"
directory="$(readlink -f "$directory")"
export MOVER_CLUSTER="$directory/cluster"
stop_servers() {
  [[ ! -e "$MOVER_CLUSTER" ]] || "$launcher" cluster down >/dev/null
  find "$directory" -maxdepth 1 -name '*.pid' -exec cat {} + | xargs -r kill
  rm -rf "$directory"
}
trap stop_servers EXIT

# Prints the URI of a new export named $2 with size $3 on the server $1.
create_export() {
  if [[ "$1" == mover ]]; then
    [[ -e "$MOVER_CLUSTER" ]] || "$launcher" cluster up --namespaces 1 --gateways 1 >/dev/null
    "$launcher" volume create "bench/$2" --size "$3iB" >/dev/null
    "$launcher" volume attach "bench/$2" --json | jq -r .nbdUri
  else
    local port=$((20809 + $(find "$directory" -maxdepth 1 -name '*.pid' | wc -l)))
    truncate --size "$3" "$directory/$2.img"
    # Like mover, it then acknowledges a write only once that is durable.
    qemu-nbd --fork --persistent --pid-file "$directory/$2.pid" --bind 127.0.0.1 --port "$port" \
      --format raw --cache writethrough --discard unmap "$directory/$2.img"
    echo "nbd://127.0.0.1:$port"
  fi
}

# Prints the result $2 of fio's job on $uri with the options that follow, under the label $1.
run_fio() {
  printf '%s\n' '[job]' ioengine=nbd "uri=$uri" "size=${data_mib}m" "${@:3}" >"$directory/job.fio"
  # The NBD engine prints notices before the report.
  echo -n " $1=$(fio --output-format=json "$directory/job.fio" | sed -n '/^{/,$p' | jq ".jobs[0] | $2 | round")"
}

# Prints the reads, writes and flushes of the directory's device so far, and their sectors.
read_disk_counters() {
  awk '{ print $1 + $5 + $16, $3 + $7 }' "/sys/dev/block/$(stat --format %Hd:%Ld "$directory")/stat"
}

# Prints the disk's operations and bytes per 100 writes and each of $1 members, until the image has the writes.
count_disk_usage() {
  local operations sectors end_operations end_sectors write_count=20000
  sleep 3 && sync
  find "$directory" -type f \( -name data -o -name dense.img \) -exec dd if={} iflag=nocache count=0 status=none \;
  read -r operations sectors < <(read_disk_counters)
  run_fio write_4k_cold .write.iops rw=randwrite bs=4k iodepth=32 norandommap "number_ios=$write_count"
  sleep 5 && sync
  read -r end_operations end_sectors < <(read_disk_counters)
  echo -n " operations_percent=$(((end_operations - operations) * 100 / write_count / $1))"
  echo -n " bytes_percent=$(((end_sectors - sectors) * 100 / 8 / write_count / $1))"
}

# Prints the duration of the command that follows the label $1.
time_command() {
  local start_micros="${EPOCHREALTIME/./}"
  "${@:2}"
  echo -n " $1=$(((${EPOCHREALTIME/./} - start_micros) / 1000))"
}

# Prints the rates of small writes through a gateway, a leader and two followers that only sync their logs.
measure_hops() {
  cc -O2 -o "$directory/volume-hops" "$script_directory/peers/volume-hops.c"
  "$directory/volume-hops" 20808 "$directory" &
  echo $! >"$directory/hops.pid"
  uri=nbd://127.0.0.1:20808
  # The server listens before it creates its logs.
  sleep 1
  for depth in 32 1; do
    run_fio "write_4k_depth_$depth" .write.iops rw=randwrite bs=4k "iodepth=$depth" "${timed[@]}"
  done
}

# Prints the rates of a workspace's patterns on the filled export, and the times to copy a file system in and out.
measure_workspace() {
  local operations='.read.iops + .write.iops'
  run_fio mixed_zipf_depth_8 "$operations" rw=randrw rwmixread=70 bssplit=4k/60:16k/25:64k/10:256k/5 blockalign=4k \
    random_distribution=zipf:1.1 norandommap iodepth=8 "${timed[@]}"
  run_fio write_512_depth_16 "$operations" rw=randwrite bs=512 norandommap iodepth=16 "${timed[@]}"
  run_fio write_flush_16k "$operations" rw=write bs=16k fsync=1 "${timed[@]}"
  run_fio read_128k_mib_s '.read.bw / 1024' rw=read bs=128k iodepth=2 "${timed[@]}"
  # Without write-back, and with compiled code, this is the commit path alone.
  run_fio write_4k_hot_depth_32 "$operations" rw=randwrite bs=4k size=8m iodepth=32 "${timed[@]}"
  uri="$(create_export "$server" files 4G)"
  time_command files_in_ms qemu-img convert -n -f qcow2 -O raw "$directory/files.qcow2" "$uri"
  time_command files_out_ms qemu-img convert -f raw -O raw "$uri" "$directory/files.raw"
  qemu-img compare -q "$directory/files.qcow2" "$directory/files.raw"
  rm "$directory/files.raw"
}

mke2fs -q -t ext4 -d "${MOVER_BENCH_FILES:-/usr/share}" "$directory/files.raw" 4G >/dev/null
qemu-img convert -f raw -O qcow2 "$directory/files.raw" "$directory/files.qcow2"
rm "$directory/files.raw"
head --bytes "${data_mib}M" /dev/urandom >"$directory/dense.raw"
truncate --size 100G "$directory/sparse.raw"
dd if="$directory/dense.raw" of="$directory/sparse.raw" bs=1M count=8 seek=50000 conv=notrunc status=none
timed=(time_based "runtime=$duration_seconds" ramp_time=1)
for server in "${servers[@]}"; do
  echo -n "$server:"
  [[ "$server" != hops ]] || { measure_hops && echo && continue; }
  uri="$(create_export "$server" dense "${data_mib}M")"
  run_fio write_1m_mib_s '.write.bw / 1024' rw=write bs=1m iodepth=16
  run_fio read_1m_mib_s '.read.bw / 1024' rw=read bs=1m iodepth=16
  for depth in 32 1; do
    run_fio "write_4k_depth_$depth" .write.iops rw=randwrite bs=4k "iodepth=$depth" "${timed[@]}"
    run_fio "read_4k_depth_$depth" .read.iops rw=randread bs=4k "iodepth=$depth" "${timed[@]}"
  done
  count_disk_usage "$([[ "$server" == mover ]] && echo 3 || echo 1)"
  time_command convert_in_ms qemu-img convert -n -f raw -O raw "$directory/dense.raw" "$uri"
  time_command compare_ms qemu-img compare -q -f raw -F raw "$directory/dense.raw" "$uri"
  measure_workspace
  uri="$(create_export "$server" sparse 100G)"
  time_command convert_sparse_ms qemu-img convert -n -f raw -O raw "$directory/sparse.raw" "$uri"
  time_command compare_sparse_ms qemu-img compare -q -f raw -F raw "$directory/sparse.raw" "$uri"
  echo
done

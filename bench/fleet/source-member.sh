# shellcheck shell=bash disable=SC2154
# Link shaping, delay and measurements on a source member's machine, for machine.sh.

UPLINK_STREAM_COUNT=6
UPLINK_SECONDS=3
DISK_FILE_COUNT=4
DISK_FILE_MIB=128
DELAY_INTERFACE=mover-delay
is_shaped=false
delay_process_id=""

find_interface() {
  local peer="${clients[0]}"
  [[ "$host" != "$peer" ]] || peer="${sources[0]}"
  ip -json route get "$(resolve_host "$peer")" | jq --raw-output '.[0].dev'
}

shape_uplink() {
  local rate="${link_rates[source_index % 3]}"
  [[ "$rate" != none ]] || return 0
  tc qdisc add dev "$interface" root tbf rate "$rate" burst 256k latency 100ms
  is_shaped=true
}

unshape_uplink() {
  ! "$is_shaped" || tc qdisc delete dev "$interface" root
  is_shaped=false
}

# Passes the packets from all machines but this namespace's members through "bench shard delay".
add_delay() {
  [[ -n "$round_trip_millis" ]] && ! "$has_external_limits" || return 0
  ip tuntap add mode tun "$DELAY_INTERFACE"
  MOVER_JAVA_OPTIONS="-Xms128m -Xmx1g" "$generator" bench shard delay "$DELAY_INTERFACE" "${round_trip_millis}ms" &
  delay_process_id=$!
  # The reverse path filter drops what arrives on an interface without an address.
  ip address add 169.254.0.1/32 dev "$DELAY_INTERFACE"
  echo 2 >"/proc/sys/net/ipv4/conf/$DELAY_INTERFACE/rp_filter"
  ip link set "$DELAY_INTERFACE" up mtu 65535 txqueuelen 30000
  until ip link show "$DELAY_INTERFACE" | grep --quiet LOWER_UP; do
    kill -0 "$delay_process_id"
    sleep 0.2
  done
  tc qdisc replace dev "$interface" clsact
  local member
  for member in "${sources[@]:source_index / 3 * 3:3}"; do
    tc filter add dev "$interface" ingress protocol ip priority 2 u32 match ip src "$(resolve_host "$member")/32" classid 1:1
  done
  tc filter add dev "$interface" ingress protocol ip priority 3 u32 match u32 0 0 action mirred egress redirect dev "$DELAY_INTERFACE"
}

remove_delay() {
  [[ -n "$delay_process_id" ]] || return 0
  tc qdisc delete dev "$interface" clsact
  kill "$delay_process_id"
  wait "$delay_process_id" || true
  delay_process_id=""
  ip link delete "$DELAY_INTERFACE"
}

# Sends zeros to the destinations, and sets uplink_rate from the counter's growth after the first second.
measure_uplink() {
  local index process_ids=()
  truncate --size=1T "$work_directory/zeros"
  for ((index = 0; index < UPLINK_STREAM_COUNT; index++)); do
    timeout $((UPLINK_SECONDS + 2)) rsync --sparse --whole-file --checksum-choice=none "$work_directory/zeros" \
      "$(format_url "${destinations[index % ${#destinations[@]}]}")/zeros-$host-$index" 2>/dev/null &
    process_ids+=($!)
  done
  sleep 1
  read_interface_counters
  local start_millis=$now_millis start_bytes=$sent_bytes
  sleep "$UPLINK_SECONDS"
  read_interface_counters
  uplink_rate=$(((sent_bytes - start_bytes) * 1000 / (now_millis - start_millis)))
  for index in "${!process_ids[@]}"; do
    wait "${process_ids[index]}" || (($? == 124)) || fail "stream $index of the uplink measurement ended early"
  done
  rm "$work_directory/zeros"
}

# Sets disk_rate to the disk's limit, or else to its rate of direct reads. The replicas' own files may all be tiny.
measure_disk() {
  [[ -z "$disk_rate_limit" ]] || { disk_rate=$((disk_rate_limit << 20)) && return 0; }
  local files start_micros
  files="$(seq -f "$disk_directory/random-%g" "$DISK_FILE_COUNT")"
  xargs --max-procs=0 -I '{}' dd if=/dev/urandom 'of={}' bs=1M count="$DISK_FILE_MIB" iflag=fullblock conv=fsync status=none <<<"$files"
  start_micros="${EPOCHREALTIME//[!0-9]/}"
  xargs --max-procs=0 -I '{}' dd 'if={}' of=/dev/null bs=4M iflag=direct status=none <<<"$files"
  disk_rate=$(((DISK_FILE_COUNT * DISK_FILE_MIB << 20) * 1000000 / (${EPOCHREALTIME//[!0-9]/} - start_micros)))
  rm "$disk_directory"/random-*
}

measure_copies() {
  copy_count="$(find "$data_directory"/*/copies -mindepth 1 -maxdepth 1 | wc -l)"
  copy_bytes="$(find "$data_directory"/*/copies -type f -printf '%s %b\n' |
    awk '{sum += $1 < $2 * 512 ? $1 : $2 * 512} END {printf "%.0f", sum}')"
}

# Lists the files of the replicas whose directory names, which end in the epoch, match $1.
# The creation time distinguishes a file from a later one that reuses its inode number.
list_inodes() {
  # A running node may delete a file after it was listed.
  find "$data_directory"/*/copies -ignore_readdir_race -mindepth 1 -maxdepth 1 -name "$1" -print0 |
    find -files0-from - -ignore_readdir_race -type f -exec stat --format='%d %i %.9W' {} + 2>/dev/null || true
}

describe_member() {
  local supports_reflinks=false
  echo content >"$disk_directory/reflink-source"
  ! cp --reflink=always "$disk_directory/reflink-source" "$disk_directory/reflink" 2>/dev/null || supports_reflinks=true
  cat >"$run_directory/member-$host.json" <<JSON
{"host": "$host", "namespace": "ns-$((source_index / 3 + 1))", "uplinkBytesPerSecond": $uplink_rate, "diskBytesPerSecond": $disk_rate,
 "diskOperationsPerSecond": ${disk_iops_limit:-0}, "copyCount": $copy_count, "copyBytes": $copy_bytes,
 "supportsReflinks": $supports_reflinks, "loadAverage": $load_average}
JSON
}

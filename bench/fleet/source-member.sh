# shellcheck shell=bash disable=SC2154
# Link shaping and measurements on a source member's machine, for machine.sh.

UPLINK_STREAM_COUNT=6
UPLINK_SECONDS=3
DISK_FILE_COUNT=8
SAMPLE_INTERVAL_SECONDS=0.1
is_shaped=false

find_interface() {
  ip -json route get "$(resolve_host "${clients[0]}")" | jq --raw-output '.[0].dev'
}

shape_uplink() {
  interface="$(find_interface)"
  local rate="${link_rates[$(find_index "$host" "${sources[@]}")]}"
  [[ "$rate" != none ]] || return 0
  tc qdisc add dev "$interface" root tbf rate "$rate" burst 256k latency 100ms
  is_shaped=true
}

unshape_uplink() {
  ! "$is_shaped" || tc qdisc delete dev "$interface" root
  is_shaped=false
}

# Sets now_millis and sent_bytes without starting a process.
read_interface_counter() {
  local fields
  now_millis=$((${EPOCHREALTIME//[!0-9]/} / 1000))
  while IFS=' :' read -r -a fields; do
    [[ "${fields[0]}" != "$interface" ]] || sent_bytes="${fields[9]}"
  done <<<"$(</proc/net/dev)"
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
  read_interface_counter
  local start_millis=$now_millis start_bytes=$sent_bytes
  sleep "$UPLINK_SECONDS"
  read_interface_counter
  uplink_rate=$(((sent_bytes - start_bytes) * 1000 / (now_millis - start_millis)))
  for index in "${!process_ids[@]}"; do
    wait "${process_ids[index]}" || (($? == 124)) || fail "stream $index of the uplink measurement ended early"
  done
  rm "$work_directory/zeros"
}

# Reads the largest packs with direct I/O, and sets disk_rate and copy_bytes.
measure_disk() {
  local files total_bytes start_micros
  files="$(find "$data_directory"/*/copies -name '*.pack' -printf '%s %p\n' | sort -rn | sed -n "1,${DISK_FILE_COUNT}p")"
  total_bytes="$(awk '{sum += $1} END {printf "%.0f", sum}' <<<"$files")"
  start_micros="${EPOCHREALTIME//[!0-9]/}"
  cut -d ' ' -f 2- <<<"$files" | xargs --max-procs=4 -I '{}' dd 'if={}' of=/dev/null bs=4M iflag=direct status=none
  disk_rate=$((total_bytes * 1000000 / (${EPOCHREALTIME//[!0-9]/} - start_micros)))
  copy_bytes="$(find "$data_directory"/*/copies -type f -printf '%s %b\n' |
    awk '{sum += $1 < $2 * 512 ? $1 : $2 * 512} END {printf "%.0f", sum}')"
}

# Drops this member's files above 64 KiB from the page cache, and no other file.
evict_page_cache() {
  find "$data_directory"/*/copies -type f -size +64k -print0 |
    xargs -0 --no-run-if-empty --max-procs=4 -I '{}' dd 'if={}' iflag=nocache count=0 status=none
}

# Lists the files of the replicas whose directory names, which end in the epoch, match $1.
# The creation time distinguishes a file from a later one that reuses its inode number.
list_inodes() {
  # A running node may delete a file after it was listed.
  find "$data_directory"/*/copies -ignore_readdir_race -mindepth 1 -maxdepth 1 -name "$1" -print0 |
    find -files0-from - -ignore_readdir_race -type f -exec stat --format='%d %i %.9W' {} + 2>/dev/null || true
}

# Prints the time, the bytes sent, the node's CPU time and the number of copies on its disk, repeatedly.
print_samples() {
  local fields copies ticks_per_second process_id
  local -A ticks_by_process=()
  ticks_per_second="$(getconf CLK_TCK)"
  while true; do
    # A fault replaces the node's process.
    process_id="$(<"$work_directory/process-ids")"
    ! read -r -a fields 2>/dev/null <"/proc/$process_id/stat" || ticks_by_process[$process_id]=$((fields[13] + fields[14]))
    local ticks=0
    for process_id in "${!ticks_by_process[@]}"; do ticks=$((ticks + ticks_by_process[$process_id])); done
    # This is the order in which a copy passes through the directories, so none is missed.
    copies=("$data_directory"/*/{copies,quarantine,trash}/*)
    read_interface_counter
    echo "$now_millis $sent_bytes $((ticks * 1000 / ticks_per_second)) ${#copies[@]}"
    sleep "$SAMPLE_INTERVAL_SECONDS"
  done
}

start_sampler() {
  print_samples >"$run_directory/samples-$host.txt" &
  sampler_process_id=$!
  read -r load_average _ </proc/loadavg
}

finish_sampling() {
  kill "$sampler_process_id"
  wait "$sampler_process_id" || true
  local supports_reflinks=false
  ! cp --reflink=always "$work_directory/rsyncd.conf" "$work_directory/reflink" 2>/dev/null || supports_reflinks=true
  cat >"$run_directory/member-$host.json" <<JSON
{"host": "$host", "uplinkBytesPerSecond": $uplink_rate, "diskBytesPerSecond": $disk_rate, "copyBytes": $copy_bytes,
 "supportsReflinks": $supports_reflinks, "loadAverage": $load_average}
JSON
}

# shellcheck shell=bash disable=SC2154
# Records a machine's counters during a run, for machine.sh. Counter.java describes the columns.

SAMPLE_COLUMNS="TIME_MILLIS COPY_COUNT SENT_BYTES RECEIVED_BYTES CPU_MILLIS COMPILER_MILLIS HOST_TOTAL_MILLIS HOST_BUSY_MILLIS \
HOST_STOLEN_MILLIS HOST_CPU_PRESSURE_MILLIS HOST_IO_PRESSURE_MILLIS DISK_READS DISK_WRITES DISK_DISCARDS DISK_FLUSHES \
DISK_READ_BYTES DISK_WRITTEN_BYTES DISK_BUSY_MILLIS"
# Linux reports CPU time in units of 10 ms.
TICK_MILLIS=10
METRICS_INTERVAL_SECONDS=5
sampler_process_ids=()

# Sets now_millis, sent_bytes and received_bytes without starting a process.
read_interface_counters() {
  local fields
  now_millis=$((${EPOCHREALTIME//[!0-9]/} / 1000))
  while IFS=' :' read -r -a fields; do
    [[ "${fields[0]}" != "$interface" ]] || { received_bytes="${fields[1]}" && sent_bytes="${fields[9]}"; }
  done <<<"$(</proc/net/dev)"
}

# Records the CPU time in the lines of /proc stat files on standard input in the array named $1, by id.
# A process or thread that has exited thus keeps its time.
record_ticks() {
  local -n ticks_by_id="$1"
  local line fields
  while read -r line; do
    read -r -a fields <<<"${line##*) }"
    # shellcheck disable=SC2034,SC2004 # It is a reference to an associative array.
    ticks_by_id[${line%% *}]=$((fields[11] + fields[12]))
  done
}

# Sets sum_millis to the sum of the ticks in the arguments.
sum_ticks() {
  local IFS=+ ticks=(0 "$@")
  sum_millis=$(((${ticks[*]}) * TICK_MILLIS))
}

has_copy() {
  local directory
  # This is the order in which a copy passes through the directories, so none is missed.
  for directory in "$data_directory"/*/{copies,quarantine,trash}; do
    # Unlike find and a glob, this does not read the whole directory.
    ! read -r _ < <(ls -U --almost-all "$directory") || return 0
  done
  return 1
}

print_samples() {
  local interval_seconds=0.5 samples_per_second=2 sample_index disk_file process_ids process_id cpu disk pressures pressure line
  local -A process_ticks=() compiler_ticks=()
  # A source's samples determine the main number.
  [[ "$role" != source ]] || interval_seconds=0.1 samples_per_second=10
  disk_file="$(find_disk_statistics)"
  echo "$SAMPLE_COLUMNS"
  for ((sample_index = 0; ; sample_index++)); do
    if ((sample_index % samples_per_second == 0)); then
      # A fault replaces the nodes' processes.
      read -r -a process_ids <"$work_directory/process-ids" || true
      for process_id in "${process_ids[@]}"; do
        record_ticks compiler_ticks < <(grep --no-filename --no-messages 'CompilerThre)' /dev/null "/proc/$process_id"/task/*/stat)
      done
    fi
    for process_id in "${process_ids[@]}"; do record_ticks process_ticks 2>/dev/null <"/proc/$process_id/stat" || true; done
    local copy_count=0
    [[ "$role" != source ]] || ! has_copy || copy_count=1
    read -r _ line </proc/stat
    read -r -a cpu <<<"$line"
    local busy_ticks=$((cpu[0] + cpu[1] + cpu[2] + cpu[5] + cpu[6]))
    disk=() pressures=()
    [[ ! -e "$disk_file" ]] || read -r -a disk <"$disk_file"
    for pressure in cpu io; do
      read -r line 2>/dev/null <"/proc/pressure/$pressure" || line=total=0
      pressures+=($((${line##*=} / 1000)))
    done
    read_interface_counters
    sum_ticks "${process_ticks[@]}"
    local cpu_millis=$sum_millis
    sum_ticks "${compiler_ticks[@]}"
    echo "$now_millis $copy_count $sent_bytes $received_bytes $cpu_millis $sum_millis" \
      $(((busy_ticks + cpu[3] + cpu[4] + cpu[7]) * TICK_MILLIS)) $((busy_ticks * TICK_MILLIS)) $((cpu[7] * TICK_MILLIS)) "${pressures[*]}" \
      $((disk[0])) $((disk[4])) $((disk[11])) $((disk[15])) $((disk[2] * 512)) $((disk[6] * 512)) $((disk[9]))
    pause_for "$interval_seconds"
  done
}

# Prints the metrics of the coordinators and of the first namespaces, each after the time, repeatedly.
print_metrics() {
  while true; do
    call_api /metrics/nodes | sed --quiet --regexp-extended "/_bucket\{/d; /node=\"(ns-[1-4]-|coordinator)/ s/^/$EPOCHSECONDS /p" || true
    pause_for "$METRICS_INTERVAL_SECONDS"
  done
}

start_samplers() {
  print_samples >"$run_directory/samples-$role-$host.txt" &
  sampler_process_ids=($!)
  [[ "$host" == "${clients[0]}" ]] || return 0
  print_metrics >"$run_directory/metrics.txt" &
  sampler_process_ids+=($!)
}

stop_samplers() {
  ((${#sampler_process_ids[@]} > 0)) || return 0
  kill "${sampler_process_ids[@]}"
  wait "${sampler_process_ids[@]}" || true
  sampler_process_ids=()
}

#!/usr/bin/env bash
# Runs one machine's part of the fleet benchmark; see docs/benchmark.md. Start it on all machines with the
# same options, except for --host. The first client collects the files of each run and prints the report.
# shellcheck source-path=SCRIPTDIR
set -euo pipefail
shopt -s nullglob inherit_errexit

SCRIPT_DIRECTORY="$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")"
source "$SCRIPT_DIRECTORY/options.sh"
source "$SCRIPT_DIRECTORY/exchange.sh"
source "$SCRIPT_DIRECTORY/disk.sh"
source "$SCRIPT_DIRECTORY/sampler.sh"
source "$SCRIPT_DIRECTORY/source-member.sh"
source "$SCRIPT_DIRECTORY/rsync-peers.sh"
source "$SCRIPT_DIRECTORY/faults.sh"

READY_TIMEOUT_SECONDS=300
node_process_ids=()
declare -A process_id_by_node=()

# Sleeps $1 seconds without starting a process.
pause_for() {
  read -r -t "$1" -u "$idle_descriptor" || true
}

print_step() {
  [[ "$host" != "${clients[0]}" ]] || printf '[%4d s] %s\n' "$SECONDS" "$1" >&2
}

# Writes the nodes' configuration and the workload of one shard to $1.
create_site() {
  "$SCRIPT_DIRECTORY/../scale/create-topology.sh" "$directory_list" "$gateway_list" "$destination_list" "$source_list" |
    jq '.settings += ([$ARGS.positional[] | capture("(?<key>[^=]+)=(?<value>.*)")] | from_entries)' --args "${settings[@]}" \
      >"$work_directory/topology.json"
  "$launcher" cluster configure "$work_directory/topology.json" --output "$1" >/dev/null
}

# shellcheck disable=SC2016 # The variables are jq's.
print_workload() {
  [[ -n "$case_name" ]] || { cat "$workload_file" && return 0; }
  query_cases 'list_cases($destinations)[$name] | .workload = ($workloads[0] // .workload) | create_workload($sources; $destinations)' \
    --arg name "$case_name" --argjson sources "$source_count" --argjson destinations "${#destinations[@]}" \
    --slurpfile workloads "${workload_file:-/dev/null}"
}

write_shard_workload() {
  print_workload | jq --argjson shards "${#clients[@]}" --argjson sources "$source_count" --argjson destinations "${#destinations[@]}" \
    --argjson rate "${push_rate:-null}" '
    .sourceCount = $sources | .namespaceCount = $sources + $destinations | .traffic.pushRate |= ($rate // .)
    | .traffic[("gitClientCount", "writtenVolumeCount", "probeCount")] |= (. / $shards | ceil)' >"$work_directory/workload.json"
}

# Prints what a template depends on, other than the build that wrote it.
describe_population() {
  echo "$source_list $destination_list $directory_list $gateway_list $client_list"
  print_workload | jq --compact-output 'del(.traffic)'
  ((${#settings[@]} == 0)) || echo "${settings[*]}"
  [[ -z "$repositories_directory" ]] || ls "$repositories_directory"
}

distribute_site() {
  if [[ "$host" == "${clients[0]}" ]]; then
    if [[ -n "$template_directory" && -e "$template_directory/site/population" ]]; then
      describe_population | cmp --silent - "$template_directory/site/population" ||
        fail "--template $template_directory has other hosts or another workload"
      cp --archive "$template_directory/site" "$exchange_directory/site"
    else
      create_site "$exchange_directory/site"
    fi
  fi
  await_hosts configured
  rsync --archive "$(format_url "${clients[0]}")/site/" "$site_directory"
  write_shard_workload
  MOVER_URL="$(printf 'https://%s:8443,' "${gateways[@]}")"
  MOVER_TOKEN="$(<"$site_directory/admin.token")"
  export MOVER_URL="${MOVER_URL%,}" MOVER_TOKEN MOVER_CA_FILE="$site_directory/ca-cert.pem"
}

launch_nodes() {
  local config_file node_id
  for config_file in "$site_directory/hosts/$host"/*.json; do
    node_id="$(basename "$config_file" .json)"
    jq --arg path "$data_directory/$node_id" '.dataDirectory = $path' "$config_file" >"$config_file.local"
    MOVER_JAVA_OPTIONS="${node_java_options//%n/$node_id}" "$launcher" node run --config "$config_file.local" \
      >>"$run_directory/$node_id.log" 2>&1 &
    node_process_ids+=($!)
    process_id_by_node[$node_id]=$!
  done
  echo "${node_process_ids[*]}" >"$work_directory/process-ids"
}

# $1 names the barrier, which a run can pass only once.
start_nodes() {
  launch_nodes
  [[ "$host" != "${clients[0]}" ]] || await_ready_cluster
  await_hosts "$1"
}

call_api() {
  curl --silent --fail --max-time 10 --noproxy '*' --cacert "$MOVER_CA_FILE" --header @<(echo "Authorization: Bearer $MOVER_TOKEN") \
    "${MOVER_URL%%,*}/api/v1$1"
}

await_ready_cluster() {
  local deadline=$((SECONDS + READY_TIMEOUT_SECONDS)) node_count
  node_count="$(find "$site_directory/hosts" -name '*.json' | wc -l)"
  until call_api /nodes | jq '[.items[] | select(.ready)] | length' | grep --quiet --line-regexp "$node_count" &&
    are_gateways_ready; do
    ((SECONDS < deadline)) || fail "not all $node_count nodes are ready after $READY_TIMEOUT_SECONDS s"
    sleep 0.5
  done
}

are_gateways_ready() {
  local url
  for url in ${MOVER_URL//,/ }; do
    curl --silent --fail --noproxy '*' --cacert "$MOVER_CA_FILE" "$url/readyz" >/dev/null || return 1
  done
}

# Sends signal $1 to this machine's nodes and waits for their exit. Fails if one has exited before.
stop_nodes() {
  ((${#node_process_ids[@]} > 0)) || return 0
  kill -0 "${node_process_ids[@]}" || fail "a node has exited; see its log"
  {
    kill "-$1" "${node_process_ids[@]}"
    wait "${node_process_ids[@]}" || true
  } 2>/dev/null
  node_process_ids=()
}

# Runs "bench shard $1" as this client's shard.
run_shard() {
  local shard_index
  shard_index="$(find_index "$host" "${clients[@]}")"
  MOVER_JAVA_OPTIONS="-Xms2g -Xmn512m -XX:MaxRAMPercentage=50 -Djava.io.tmpdir=$work_directory ${MOVER_JAVA_OPTIONS:-}" \
    "$generator" bench shard "$@" --json --workload "$work_directory/workload.json" --manifests "$data_directory/manifests" \
    --index "$shard_index" --count "${#clients[@]}" --source "$(seq -s , -f ns-%g "$source_count")" \
    ${repositories_directory:+--repositories "$repositories_directory"} &
  echo $! >"$work_directory/process-ids"
  wait $!
}

# Prints one client's concurrency for small resources, which grows with the cluster.
compute_concurrency() {
  echo $((16 + 16 * ${#destinations[@]} / ${#clients[@]}))
}

create_empty_resources() {
  local client_index
  if client_index="$(find_index "$host" "${clients[@]}")"; then
    seq -f ns-%g $((source_count + 1 + client_index)) "${#clients[@]}" $((source_count + ${#destinations[@]})) |
      xargs --no-run-if-empty --max-procs=7 --max-args=1 "$SCRIPT_DIRECTORY/../scale/create-empty.sh" "$empty_count"
  fi
  await_hosts created 2
}

import_workload() {
  print_step "Importing"
  start_nodes started
  [[ -z "$empty_count" ]] || create_empty_resources
  [[ "$role" != client ]] || run_shard import --concurrency "$(compute_concurrency)" >"$run_directory/import-$host.json"
  await_hosts imported 2
  stop_nodes TERM
  await_hosts stopped
  [[ -n "$template_directory" ]] || return 0
  print_step "Saving the template"
  rm -rf "${template_directory:?}/$host"
  mkdir -p "$template_directory"
  cp --archive "$data_directory" "$template_directory/$host"
  await_hosts saved
  if [[ "$host" == "${clients[0]}" ]]; then
    rsync --archive --delete "$exchange_directory/site" "$template_directory"
    describe_population >"$template_directory/site/population"
  fi
  touch "$site_directory/population"
}

restore_template() {
  print_step "Copying the template"
  # Files that the template shares by hard links become independent.
  cp --recursive --preserve=mode,timestamps --reflink=never "$template_directory/$host/." "$data_directory"
  find "$data_directory" -type f -print0 | xargs -0 --no-run-if-empty --max-procs=8 --max-args=200 sync --data
  await_hosts restored
}

run_traffic() {
  local options=(--concurrency "$(compute_concurrency)" --sweep-timeout "$sweep_timeout" --timeout 2h)
  [[ "$host" != "${clients[0]}" ]] || options+=(--start-drain)
  run_shard drain "${options[@]}" >"$run_directory/shard-$(find_index "$host" "${clients[@]}").json" ||
    [[ -s "$run_directory/shard-$(find_index "$host" "${clients[@]}").json" ]]
}

# Prints the report, and records whether the run is valid.
report_run() {
  local directory="$output_directory/$run_name"
  mkdir -p "$directory"
  cp "$exchange_directory/$run_name"/* "$directory"
  "$generator" bench shard report "$directory" --json >"$directory/result.json"
  "$generator" bench shard report "$directory" | tee "$directory/result.txt"
}

# Limits the links of the stopped source, measures them and its disks, and evicts its caches.
prepare_source() {
  if [[ "$role" == source ]]; then
    ! has_device || fstrim "$disk_directory"
    measure_copies
    list_inodes '*' >"$run_directory/inodes-source-$host.txt"
    shape_uplink
    add_delay
  fi
  await_hosts limited
  print_step "Measuring the source's links and disks"
  ! "$is_live_member" || measure_uplink
  await_hosts uplink-measured
  ! "$is_live_member" || measure_disk
  await_hosts disk-measured
  ! "$runs_peers" || run_peers
  [[ "$role" != source ]] || evict_caches
  await_hosts evicted
}

run_benchmark() {
  run_directory="$work_directory/$run_name"
  mkdir "$run_directory"
  local is_live_member=false
  [[ "$role" != source ]] || ((source_index + 1 == dead_member)) || is_live_member=true
  create_data_directory
  if [[ -e "$site_directory/population" ]]; then restore_template; else import_workload; fi
  prepare_source
  print_step "Starting the nodes"
  start_nodes restarted
  [[ "$role" != source ]] || "$is_live_member" || stop_nodes KILL
  ! "$is_live_member" || ! "$fills_source" || fill_disk
  if "$is_live_member"; then
    await_idle_disk
    evict_metadata
    throttle_disk
  fi
  await_hosts evicted-again
  [[ "$host" != "${clients[0]}" || -z "$prepare_command" ]] || bash -c "$prepare_command" >&2
  # The sweep keeps every old copy until the operator has removed the dead member.
  [[ "$host" != "${clients[0]}" ]] || ((dead_member == 0)) || "$generator" node remove "ns-1-$dead_member" >&2
  await_hosts commanded
  slow_down_member
  if [[ "$role" != source ]] || "$is_live_member"; then start_samplers; fi
  read -r load_average _ </proc/loadavg
  await_hosts prepared

  print_step "Offering the traffic"
  [[ "$role" != client ]] || run_traffic
  inject_faults
  await_hosts drained 2
  stop_samplers
  resume_slow_member
  ! "$is_live_member" || describe_member
  remove_limits
  [[ "$role" != destination ]] || list_inodes '*-[!1]' >"$run_directory/inodes-destination-$host.txt"
  # A signal that lets the JVM exit would also write a flight recording, but takes seconds.
  stop_nodes "$([[ -n "$node_java_options" ]] && echo TERM || echo KILL)"
  upload_run_files
  await_hosts uploaded
  [[ "$host" != "${clients[0]}" ]] || report_run
  remove_data_directory
}

remove_limits() {
  unshape_uplink
  remove_delay
  unthrottle_disk "$work_directory"
}

clean_up() {
  local exit_status=$?
  trap - EXIT
  trap '' INT TERM
  set +e
  reconnect_machine
  if ((exit_status != 0)); then
    report_failure
    [[ -z "${run_directory:-}" ]] || { mkdir -p "$output_directory/failed" && cp -r "$run_directory/." "$output_directory/failed"; }
  fi
  remove_limits
  {
    jobs -p | xargs --no-run-if-empty kill -KILL
    wait
  } 2>/dev/null
  remove_data_directory
  rm -rf "$work_directory"
  exit "$exit_status"
}

main() {
  parse_options "$@"
  [[ -n "$host" && -n "$output_directory" ]] || fail "--host and --output are required"
  role="$(find_role)"
  hash rsync jq curl git ip tc || fail "a required program is not in PATH"
  ulimit -n "$(ulimit -Hn)"
  mkdir -p "$parent_directory"
  work_directory="$(mktemp --directory "$parent_directory/mover-fleet-$host-XXXXXX")"
  disk_directory="$work_directory/disk"
  data_directory="$disk_directory/data"
  interface="$(find_interface)"
  source_index="$(find_index "$host" "${sources[@]}")" || true
  exec {idle_descriptor}<> <(:)
  site_directory="$work_directory/site"
  trap clean_up EXIT
  trap 'exit 130' INT TERM
  run_name=setup
  start_rsync_daemon
  # As in an installation, the first command creates the nodes' start-up cache.
  [[ "$role" == client ]] || "$launcher" --version >/dev/null
  export MOVER_STARTUP_CACHE=off
  distribute_site
  local run_number
  for ((run_number = 1; run_number <= run_count; run_number++)); do
    run_name="run-$run_number"
    run_benchmark
  done
  leave_exchange
}

main "$@"

# shellcheck shell=bash disable=SC2034
# The options of machine.sh and one-host.sh.

USAGE="usage: one-host.sh [OPTION...]
       machine.sh --host HOST --source HOSTS --destinations HOSTS --directory-hosts HOSTS
                  --gateways HOSTS --clients HOSTS --output DIR [OPTION...]

HOSTS is a comma-separated list, and each host is in one list. --source has three hosts for each
namespace that is drained. A later option overrides an earlier one. See docs/benchmark.md.

  --case NAME               the workload, traffic and limits of a case in cases.jq; --case list prints the names
  --launcher FILE           bin/mover of the build under test (default: the generator's)
  --generator FILE          bin/mover of the load generator (default: this tree's)
  --workload NAME|FILE      fleet (default), fleet-small or a workload file; with --case, only its resources
  --repositories DIR        add the bare repositories in DIR to the source
  --empty-repositories N    add N empty repositories, and 3 volumes for every 70, to each other namespace
  --push-rate N             pushes per second of all clients (default: the workload's)
  --link-rate RATE[,RATE,RATE]
                            uplink of all source members or of each: a tc rate, or none
                            (default: 400mbit on one host, otherwise none)
  --disk-rate MIB           limit each source member's disk to this many MiB a second
  --disk-iops N             limit it to this many operations a second
  --round-trip MILLIS       add this delay between the source's members and all other machines
  --external-limits         the environment imposes those three limits, so only report them
  --prepare-command TEXT    a shell command that the first client runs just before the traffic, such as one that imposes them
  --shared-host             keep the data on journaled loop devices, and drop no other cache (default on one host)
  --slow-member             let a follower of the first destination run a tenth of the time
  --fill-source             leave the source's disks less free space than storage.reservedSpace
  --set KEY=VALUE           a setting of the cluster; repeatable
  --dead-member 1|2|3       kill this source member, and remove it from ns-1, before the traffic starts
  --faults SECONDS:TARGET:KIND[,...]
                            fail one machine at each time after the drain request. TARGET is source-leader,
                            source-follower, destination-leader, relay, directory-leader or coordinator.
                            KIND is kill (SIGKILL), partition (silent) or power-loss (both)
  --fault-duration SECONDS  the time until a failed machine returns (default 5)
  --peers                   measure the rsync peers before the first drain
  --runs N                  the number of runs (default 1)
  --template DIR            save the imported cluster in DIR, or start from the one there
  --sweep-timeout DURATION  end a run this long after the last switch (default 3m; 10m with --case)
  --node-java-options TEXT  JVM options of the nodes, in which %n is the node's id
  --directory DIR           the parent of the temporary data (default /var/tmp)
  --output DIR              receives run-N/result.txt, run-N/result.json and the nodes' logs"

fail() {
  echo "$(basename "$0")${host:+ on $host}: $1" >&2
  exit 1
}

# Prints the index of $1 among the other arguments, or returns 1.
find_index() {
  local index=0 item
  for item in "${@:2}"; do
    [[ "$item" != "$1" ]] || { echo "$index" && return 0; }
    index=$((index + 1))
  done
  return 1
}

find_role() {
  ((${#sources[@]} && ${#sources[@]} % 3 == 0 && ${#directory_hosts[@]} == 3 && ${#destinations[@]} >= 3 && ${#gateways[@]} && ${#clients[@]})) ||
    fail "expected a multiple of 3 hosts in --source, 3 in --directory-hosts, at least 3 in --destinations, and at least 1 in --gateways and --clients"
  [[ -z "$case_name" ]] || ((source_count == case_source_count)) || fail "--case $case_name needs $((3 * case_source_count)) hosts in --source"
  ! "$runs_peers" || { ((source_count == 1)) && ! "$has_external_limits"; } || fail "--peers needs 3 hosts in --source, and excludes --external-limits"
  [[ -z "$(printf '%s\n' "${all_hosts[@]}" | sort | uniq --repeated)" ]] || fail "a host is listed twice: ${all_hosts[*]}"
  find_index "$host" "${all_hosts[@]}" >/dev/null || fail "--host is in no list"
  if [[ ",$source_list," == *",$host,"* ]]; then
    echo source
  elif [[ ",$destination_list," == *",$host,"* ]]; then
    echo destination
  elif [[ ",$client_list," == *",$host,"* ]]; then
    echo client
  elif [[ ",$directory_list," == *",$host,"* ]]; then
    echo directory
  else
    echo gateway
  fi
}

# Runs the jq filter $1, which may use cases.jq, with the other arguments as options.
query_cases() {
  jq --null-input --raw-output --slurpfile fleet "$SCRIPT_DIRECTORY/../workloads/fleet.json" \
    --slurpfile full_scale "$SCRIPT_DIRECTORY/../workloads/full-scale.json" "${@:2}" "$(<"$SCRIPT_DIRECTORY/cases.jq") $1"
}

# Sets the variables of the case $1, of which case_options has its options.
load_case() {
  local names definition
  names="$(query_cases 'list_cases(1) | keys_unsorted | join(" ")')"
  [[ "$1" != list ]] || { echo "${names// /$'\n'}" && exit 0; }
  [[ " $names " == *" $1 "* ]] || fail "--case must be one of $names, but is $1"
  case_name="$1"
  # shellcheck disable=SC2016 # The variable is jq's.
  definition="$(query_cases 'list_cases(1)[$name] | "\(.sourceCount // 1) \(.needsRepositories // false) \(.options // "")"' --arg name "$1")"
  read -r case_source_count needs_repositories definition <<<"$definition"
  read -r -a case_options <<<"--link-rate none --sweep-timeout 10m $definition"
}

parse_options() {
  host="" source_list="" destination_list="" directory_list="" gateway_list="" client_list=""
  launcher="" generator="$SCRIPT_DIRECTORY/../../bin/mover" workload_file="" repositories_directory="" push_rate=""
  link_rate_list=none dead_member=0 runs_peers=false run_count=1 template_directory="" sweep_timeout=3m
  empty_count="" fault_list="" fault_seconds=5 node_java_options="" parent_directory=/var/tmp output_directory=""
  case_name="" case_source_count=1 needs_repositories=false disk_rate_limit="" disk_iops_limit="" round_trip_millis="" prepare_command=""
  has_external_limits=false has_slow_member=false fills_source=false is_shared_host=false settings=()
  while (($# > 0)); do
    case "$1" in
      --help) echo "$USAGE" && exit 0 ;;
      --peers) runs_peers=true && shift && continue ;;
      --external-limits) has_external_limits=true && shift && continue ;;
      --slow-member) has_slow_member=true && shift && continue ;;
      --fill-source) fills_source=true && shift && continue ;;
      --shared-host) is_shared_host=true && shift && continue ;;
    esac
    (($# >= 2)) || fail "$1 is unknown or lacks its value; see --help"
    case "$1" in
      --case)
        load_case "$2"
        set -- "$1" "$2" "${case_options[@]}" "${@:3}"
        ;;
      --disk-rate) disk_rate_limit="$2" ;;
      --disk-iops) disk_iops_limit="$2" ;;
      --round-trip) round_trip_millis="$2" ;;
      --prepare-command) prepare_command="$2" ;;
      --set) [[ "$2" == ?*=* ]] || fail "--set must be KEY=VALUE, but is $2"; settings+=("$2") ;;
      --host) host="$2" ;;
      --source) source_list="$2" ;;
      --destinations) destination_list="$2" ;;
      --directory-hosts) directory_list="$2" ;;
      --gateways) gateway_list="$2" ;;
      --clients) client_list="$2" ;;
      --launcher) launcher="$(realpath --canonicalize-existing "$2")" ;;
      --generator) generator="$(realpath --canonicalize-existing "$2")" ;;
      --workload) workload_file="$2" ;;
      --repositories) repositories_directory="$(realpath --canonicalize-existing "$2")" ;;
      --empty-repositories) empty_count="$2" ;;
      --push-rate) push_rate="$2" ;;
      --link-rate) link_rate_list="$2" ;;
      --dead-member) dead_member="$2" ;;
      --faults) fault_list="$2" ;;
      --fault-duration) fault_seconds="$2" ;;
      --runs) run_count="$2" ;;
      --template) template_directory="$(realpath --canonicalize-missing "$2")" ;;
      --sweep-timeout) sweep_timeout="$2" ;;
      --node-java-options) node_java_options="$2" ;;
      --directory) parent_directory="$(realpath --canonicalize-missing "$2")" ;;
      --output) output_directory="$(realpath --canonicalize-missing "$2")" ;;
      *) fail "unknown option $1; see --help" ;;
    esac
    shift 2
  done
  launcher="${launcher:-$generator}"
  if [[ -n "$workload_file" || -z "$case_name" ]]; then
    [[ -f "$workload_file" ]] || workload_file="$SCRIPT_DIRECTORY/../workloads/${workload_file:-fleet}.json"
    [[ -f "$workload_file" ]] || fail "--workload is neither a file nor a name in bench/workloads"
  fi
  ! "$needs_repositories" || [[ -n "$repositories_directory" ]] || fail "--case $case_name needs real packs, such as git/git's, in --repositories"
  [[ "$disk_rate_limit,$disk_iops_limit,$round_trip_millis," =~ ^(([1-9][0-9]*)?,){3}$ ]] ||
    fail "--disk-rate, --disk-iops and --round-trip must be positive integers"
  [[ "$run_count" =~ ^[1-9][0-9]*$ && "$push_rate" =~ ^([1-9][0-9]*)?$ ]] || fail "--runs and --push-rate must be positive integers"
  [[ "$empty_count" =~ ^([1-9][0-9]*)?$ ]] || fail "--empty-repositories must be a positive integer, but is $empty_count"
  [[ "$dead_member" =~ ^[0-3]$ ]] || fail "--dead-member must be 1, 2 or 3, but is $dead_member"
  local fault_pattern='[1-9][0-9]*:(source-(leader|follower)|(destination|directory)-leader|relay|coordinator):(kill|partition|power-loss)'
  [[ "$fault_list" =~ ^($fault_pattern(,$fault_pattern)*)?$ ]] || fail "--faults must be a list such as 5:relay:kill, but is $fault_list"
  [[ "$fault_seconds" =~ ^([1-9]|[1-3][0-9])$ ]] || fail "--fault-duration must be 1 to 39, but is $fault_seconds"
  local rate_pattern='(none|[0-9]+[kmg]bit)'
  [[ "$link_rate_list" =~ ^$rate_pattern(,$rate_pattern,$rate_pattern)?$ ]] ||
    fail "--link-rate must be one or three values such as 400mbit or none, but is $link_rate_list"
  IFS=, read -r -a link_rates <<<"$link_rate_list,$link_rate_list,$link_rate_list"
  IFS=, read -r -a sources <<<"$source_list"
  IFS=, read -r -a destinations <<<"$destination_list"
  IFS=, read -r -a directory_hosts <<<"$directory_list"
  IFS=, read -r -a gateways <<<"$gateway_list"
  IFS=, read -r -a clients <<<"$client_list"
  source_count=$((${#sources[@]} / 3))
  all_hosts=("${sources[@]}" "${destinations[@]}" "${directory_hosts[@]}" "${gateways[@]}" "${clients[@]}")
}

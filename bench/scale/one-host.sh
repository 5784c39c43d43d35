#!/usr/bin/env bash
# Measures a local cluster with the key count of the full-scale workload: start, bulk creation, idle cost, restarts
# after SIGKILL and, unless --no-drain is given, a listing, sweeps and a drain. Only ns-1 has content.
# Needs mover, curl and jq in PATH.
set -euo pipefail

work_directory="${1:?usage: one-host.sh NEW_DIRECTORY [NAMESPACE_COUNT [REPOSITORIES_PER_NAMESPACE [--no-drain]]]}"
namespace_count="${2:-60}"
repository_count="${3:-35000}"
volume_count=$((repository_count * 3 / 70))
SCRIPT_DIRECTORY="$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")"
IDLE_SECONDS=30

mkdir "$work_directory"
export MOVER_CLUSTER="$work_directory/cluster"
ca_file="$MOVER_CLUSTER/tls/ca-cert.pem"

# Deletes the replicas in parallel, because each unlink may wait for a discard.
remove_cluster() {
  jobs -p | xargs -r kill
  mover cluster down
  find "$MOVER_CLUSTER" -mindepth 5 -maxdepth 5 -print0 | xargs -0 -r -P 48 -n 100 rm -rf
  rm -rf "$work_directory"
}
trap remove_cluster EXIT

run_timed() {
  local label="$1" start_seconds=$SECONDS
  shift
  "$@"
  echo "$label: $((SECONDS - start_seconds)) s"
}

# Prints the process ids of the nodes whose id starts with $1.
list_pids() {
  jq '.pid' "$MOVER_CLUSTER"/nodes/"$1"*/process.json
}

# Prints the sum of the awk expression $3 over the file /proc/PID/$2 of the nodes that $1 selects.
sum_over_nodes() {
  list_pids "$1" | sed "s|.*|/proc/&/$2|" | xargs awk "{sum += $3} END {printf \"%.0f\", sum}"
}

measure_idle_cost() {
  local prefix prefixes=(ns- directory coordinator gateway)
  local -A start_ticks
  sleep "$IDLE_SECONDS"
  for prefix in "${prefixes[@]}"; do start_ticks[$prefix]="$(sum_over_nodes "$prefix" stat "\$14 + \$15")"; done
  sleep "$IDLE_SECONDS"
  for prefix in "${prefixes[@]}"; do
    echo "idle $prefix*: $((($(sum_over_nodes "$prefix" stat "\$14 + \$15") - ${start_ticks[$prefix]}) / IDLE_SECONDS))% of one core," \
      "$(sum_over_nodes "$prefix" status "(\$1 == \"RssAnon:\") * \$2 / 1024") MiB"
  done
}

create_all_records() {
  seq -f ns-%g 2 "$namespace_count" |
    MOVER_URL="$gateway_url" MOVER_TOKEN="$(<"$MOVER_CLUSTER/admin.token")" MOVER_CA_FILE="$ca_file" \
      xargs -P 8 -n 1 "$SCRIPT_DIRECTORY/create-empty.sh" "$repository_count"
}

list_refs_in_each_namespace() {
  seq 2 "$namespace_count" | xargs -P 8 -I '{}' \
    curl --silent --fail --retry 60 --retry-delay 1 --retry-all-errors --noproxy '*' --cacert "$ca_file" --output /dev/null \
    --header "@$work_directory/authorization" "$gateway_url/empty/ns-{}/repository-0.git/info/refs?service=git-upload-pack"
}

start_cluster() {
  mover cluster up "$@" >/dev/null
}

# Kills the nodes whose id starts with $1, and starts them again.
measure_restart() {
  local pid pids
  mapfile -t pids < <(list_pids "$1")
  kill -KILL "${pids[@]}"
  for pid in "${pids[@]}"; do
    while [[ -s "/proc/$pid/exe" ]]; do sleep 0.1; done
  done
  run_timed "restart of $1*" start_cluster
  run_timed "then a ref listing in each namespace" list_refs_in_each_namespace
}

count_repositories() {
  MOVER_JAVA_OPTIONS=-Xmx128m mover repo list | wc -l
}

run_timed "cluster up" start_cluster --tls --namespaces "$namespace_count" --set sweep.oldCopyRetention=0s
gateway_url="$(mover cluster status --json | jq --raw-output '.gatewayUrls[0]')"
(umask 077 && echo "Authorization: Bearer $(<"$MOVER_CLUSTER/admin.token")" >"$work_directory/authorization")

run_timed "bulk creation" create_all_records
measure_idle_cost
for prefix in gateway directory ''; do measure_restart "$prefix"; done
[[ "${4:-}" != --no-drain ]] || exit 0

workload="$work_directory/workload.json"
jq ".repositories = [.repositories[0] | .count = $repository_count] | .volumes = [.volumes[0] | .count = $volume_count]
    | .traffic += {pushRate: 1000, listingsPerPush: 1, fetchesPerPush: 0.1, probeCount: 4, warmupSeconds: 10}" \
  "$SCRIPT_DIRECTORY/../workloads/full-scale.json" >"$workload"
mover bench shard import --workload "$workload"
run_timed "listing in a 128 MiB heap" count_repositories
for _ in 1 2 3; do run_timed "sweep" mover sweep run; done

mover bench shard drain --workload "$workload" &
sleep 25
# Each destination node syncs the shared file system and grows to several hundred MiB, so only three namespaces receive.
"$SCRIPT_DIRECTORY/drain-and-sweep.sh" ns-1 --to "$(seq -s, -f ns-%g 2 $((namespace_count < 4 ? namespace_count : 4)))"
wait $!

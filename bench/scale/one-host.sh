#!/usr/bin/env bash
# Measures a local cluster with the key count of the full-scale workload: start, idle cost, bulk creation,
# a gateway's start, a listing, sweeps and a drain. Only ns-1 has content. Needs mover, curl and jq in PATH.
set -euo pipefail

work_directory="${1:?usage: one-host.sh NEW_DIRECTORY [NAMESPACE_COUNT [REPOSITORIES_PER_NAMESPACE]]}"
namespace_count="${2:-60}"
repository_count="${3:-35000}"
volume_count=$((repository_count * 3 / 70))
SCRIPT_DIRECTORY="$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")"
IDLE_SECONDS=30

mkdir "$work_directory"
export MOVER_CLUSTER="$work_directory/cluster"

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

# Prints the sum of the awk expression $2 over the file /proc/PID/$1 of every node.
sum_over_nodes() {
  printf "/proc/%s/$1\n" "${node_pids[@]}" | xargs awk "{sum += $2} END {printf \"%.0f\", sum}"
}

create_all_records() {
  seq -f ns-%g 2 "$namespace_count" | MOVER_URL="$gateway_url" MOVER_TOKEN="$(<"$MOVER_CLUSTER/admin.token")" \
    xargs -P 8 -n 1 "$SCRIPT_DIRECTORY/create-empty.sh" "$repository_count"
}

start_gateway() {
  mover cluster start-node gateway-1
  curl --silent --fail --retry 60 --retry-delay 1 --retry-all-errors --header "@$work_directory/authorization" \
    "$gateway_url/empty/ns-2/repository-0.git/info/refs?service=git-upload-pack" >/dev/null
}

count_repositories() {
  MOVER_JAVA_OPTIONS=-Xmx128m mover repo list | wc -l
}

run_timed "cluster up" mover cluster up --namespaces "$namespace_count" --set sweep.oldCopyRetention=0s
mapfile -t node_pids < <(mover cluster status --json | jq '.nodes[].pid')
gateway_url="$(mover cluster status --json | jq --raw-output '.gatewayUrls[0]')"
(umask 077 && echo "Authorization: Bearer $(<"$MOVER_CLUSTER/admin.token")" >"$work_directory/authorization")

sleep "$IDLE_SECONDS"
start_ticks="$(sum_over_nodes stat "\$14 + \$15")"
sleep "$IDLE_SECONDS"
echo "idle CPU: $((($(sum_over_nodes stat "\$14 + \$15") - start_ticks) / IDLE_SECONDS))% of one core"
echo "idle memory: $(sum_over_nodes smaps_rollup "(\$1 == \"Pss:\") * \$2 / 1024") MiB"

run_timed "bulk creation" create_all_records
workload="$work_directory/workload.json"
jq ".repositories = [.repositories[0] | .count = $repository_count] | .volumes = [.volumes[0] | .count = $volume_count]
    | .traffic += {pushRate: 1000, listingsPerPush: 1, fetchesPerPush: 0.1, probeCount: 4, warmupSeconds: 10}" \
  "$SCRIPT_DIRECTORY/../workloads/full-scale.json" >"$workload"
mover bench shard import --workload "$workload"
mover cluster stop-node gateway-1
run_timed "gateway start to first ref listing" start_gateway
run_timed "listing in a 128 MiB heap" count_repositories
for _ in 1 2 3; do run_timed "sweep" mover sweep run; done

mover bench shard drain --workload "$workload" &
sleep 25
# Each destination node syncs the shared file system and grows to several hundred MiB, so only three namespaces receive.
"$SCRIPT_DIRECTORY/drain-and-sweep.sh" ns-1 --to "$(seq -s, -f ns-%g 2 $((namespace_count < 4 ? namespace_count : 4)))"
wait $!

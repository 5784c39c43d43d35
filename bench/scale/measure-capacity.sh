#!/usr/bin/env bash
# Offers one shard's part of increasing push rates to the namespaces ns-FIRST to ns-LAST, and prints one JSON
# line per step. A rate is sustained if every shard meets the deadline. Run it on all shards at once, after the
# import of WORKLOAD (see create-workload.sh capacity). Needs mover and jq in PATH.
set -euo pipefail

: "${5:?usage: measure-capacity.sh WORKLOAD FIRST LAST SHARD_INDEX SHARD_COUNT [RATES_PER_NAMESPACE [WARMUP]]}"
workload="$1" first_number="$2" last_number="$3" shard_index="$4" shard_count="$5"
IFS=, read -r -a namespace_rates <<<"${6:-80,100,115,135,155,180,210,240,280}"
namespace_count=$((last_number - first_number + 1))

shard_rates=()
for rate in "${namespace_rates[@]}"; do shard_rates+=($((rate * namespace_count / shard_count))); done

mover bench shard push --json --workload "$workload" --index "$shard_index" --count "$shard_count" \
  --source "$(seq -s, -f ns-%g "$first_number" "$last_number")" --warmup "${7:-40s}" \
  --push-rate "$(IFS=, && echo "${shard_rates[*]}")" |
  jq --compact-output --argjson shard_count "$shard_count" --argjson namespace_count "$namespace_count" '
    (.steps[] | {ratePerNamespace: (.pushRate * $shard_count / $namespace_count | round)}
      + (.window.operations.PUSH | {meetsDeadline: ((.failedCount + .lateCount) * 1000 <= .offeredCount),
          offeredCount, failedCount, lateCount, p50Millis, p99Millis})
      + (.window | {loadGeneratorCores})),
    (.correctness | .readBack + {clientErrorCount})'

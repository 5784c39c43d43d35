#!/usr/bin/env bash
# Prints a variant of the full-scale workload; see docs/scale.md. Needs jq in PATH.
set -euo pipefail

USAGE="usage: create-workload.sh faults | capacity NAMESPACE_COUNT"
FULL_SCALE_WORKLOAD="$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/../workloads/full-scale.json"

case "${1:-}" in
  faults)
    # Six shards offer ns-1 the same traffic as twelve do at full scale.
    jq '.namespaceCount = 6 | .repositories[1].count = 5000 | .volumes[1].count = 200
        | .traffic += {pushRate: 1100, sourceFraction: (10 / 11), gitClientCount: 2, writtenVolumeCount: 4, probeCount: 2}' \
      "$FULL_SCALE_WORKLOAD"
    ;;
  capacity)
    # With the standard zipfExponent, the busiest repository of one shard would outweigh an average namespace.
    jq --argjson count "${2:?$USAGE}" \
      '.namespaceCount = $count | .repositories[0].count = 1000 | .repositories[1].count = 1000 * ($count - 1)
       | .volumes = [] | .traffic += {sourceFraction: 1, zipfExponent: 0.5, warmupSeconds: 3, referenceSeconds: 22}' \
      "$FULL_SCALE_WORKLOAD"
    ;;
  *)
    echo "$USAGE" >&2
    exit 2
    ;;
esac

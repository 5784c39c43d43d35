#!/usr/bin/env bash
# Creates COUNT empty repositories, and 3 empty volumes for every 70 of them, in one namespace.
# Uses MOVER_URL, MOVER_TOKEN and MOVER_CA_FILE. Needs curl and jq in PATH.
set -euo pipefail

namespace="${2:?usage: create-empty.sh COUNT NAMESPACE}"
IFS=, read -r -a gateway_urls <<<"$MOVER_URL"

# Sends the items $1, and prints those that have failed for another reason than an existing name.
create_items() {
  curl --silent --show-error --fail --retry 3 --noproxy '*' ${MOVER_CA_FILE:+--cacert "$MOVER_CA_FILE"} \
    --header @<(echo "Authorization: Bearer $MOVER_TOKEN") --json @- \
    "${gateway_urls[RANDOM % ${#gateway_urls[@]}]}/api/v1/resources/bulk-create" <<<"{\"items\": $1}" |
    jq --compact-output --slurpfile items <(echo "$1") \
      '[.items | to_entries[] | select(.value.error // "exists" | test("exists") | not) | $items[0][.key]]'
}

jq --null-input --compact-output --arg namespace "$namespace" --argjson count "$1" '
  [(range($count) | {kind: "repository", name: "empty/\($namespace)/repository-\(.)"}),
   (range($count * 3 / 70 | floor) | {kind: "volume", name: "empty/\($namespace)/volume-\(.)", sizeBytes: 1073741824})]
  | map(.namespace = $namespace) | range(0; length; 1000) as $start | .[$start:$start + 1000]' |
  while read -r items; do
    for _ in {1..10}; do
      items="$(create_items "$items")"
      [[ "$items" != '[]' ]] || continue 2
      sleep 1
    done
    echo "create-empty.sh: cannot create $(jq length <<<"$items") resources in $namespace" >&2
    exit 1
  done

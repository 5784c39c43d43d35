#!/usr/bin/env bash
# Times operator commands and API calls on a temporary cluster, on small and then on large inputs.
# Prints the median of each. Needs curl, git, hyperfine and jq. See journal/operation-times.md.
set -euo pipefail
export GIT_CONFIG_NOSYSTEM=1 GIT_CONFIG_GLOBAL=/dev/null

PATH="${MOVER_BIN_DIRECTORY:-$(dirname "$(readlink -f "$0")")/../bin}:$PATH"
WORK_DIRECTORY="$(mktemp --directory)"
export MOVER_CLUSTER="$WORK_DIRECTORY/cluster"
trap 'mover cluster down >/dev/null; rm -rf "$WORK_DIRECTORY"' EXIT
cd "$WORK_DIRECTORY"

# Prints the median of $1 runs of the shell command $2, in which $$ makes a name unique.
measure_command() {
  hyperfine --runs "$1" --style none --export-json result.json "$2" 2>errors.txt ||
    { cat errors.txt >&2 && false; }
  printf '%8.0f ms  %s\n' "$(jq '.results[0].median * 1000' result.json)" "${2//"$API_URL"/}"
}

# Creates the bare repository $1 with $2 tagged commits. The first $3 add 1 MiB of random data each.
generate_repository() {
  local index
  git init --quiet --bare --template= --initial-branch=main "$1"
  for ((index = 1; index <= $2; index++)); do
    printf 'commit refs/heads/main\nmark :%d\ncommitter A <a@example.invalid> %d +0000\ndata 0\n' \
      "$index" "$((1700000000 + index))"
    printf 'M 644 inline %d/%d\ndata <<END\n%d\nEND\n' $((index % 50)) $((index % 2000)) "$index"
    if ((index <= $3)); then
      printf 'M 644 inline blobs/%d\ndata 1048576\n' "$index"
      head --bytes=1M /dev/urandom
    fi
    printf '\nreset refs/tags/v%d\nfrom :%d\n' "$index" "$index"
  done | git -C "$1" -c core.bigFileThreshold=512k -c pack.compression=1 fast-import --quiet
  git -C "$1" pack-refs --all
}

# Measures the operations on repository $1, and transfers it $2 times in each direction.
measure_repository() {
  mover repo import "$1.git" --name "acme/$1" >/dev/null
  measure_command "$2" "mover repo import $1.git --name acme/$1-\$\$"
  measure_command "$2" "git clone --quiet --bare gateway:acme/$1.git clones/$1-\$\$"
  measure_command 5 "git -C $1.git fetch --quiet --no-tags gateway:acme/$1.git main"
  measure_command 9 "mover repo show acme/$1"
  measure_command 9 "curl -K api.conf $API_URL/repositories/show?name=acme/$1"
}

measure_cluster() {
  local command path
  for command in 'repo create acme/new-$$' 'repo list' 'cluster status' 'node list' \
    'drain start ns-1 --dry-run' 'audit' 'sweep run'; do
    measure_command 5 "mover $command"
  done
  for path in repositories volumes nodes namespaces metrics metrics/nodes; do
    measure_command 9 "curl -K api.conf $API_URL/$path"
  done
  measure_command 9 "curl -K api.conf $API_URL/repositories -d '{\"name\": \"acme/api-'\$\$'\"}'"
  measure_command 5 "curl -K api.conf $API_URL/drains/plan -d '{\"namespace\": \"ns-1\"}'"
  measure_command 5 "curl -K api.conf $API_URL/sweeps -d {}"
}

mover --version
generate_repository small.git 20 0
generate_repository large.git 20000 256
mkdir tree
seq --format=tree/%g.git 500 | xargs --max-args=1 cp --recursive small.git
jq --null-input '{items: [range(10000) | {kind: "repository", name: "bulk/\(.)"}]}' >bulk.json

API_URL=unknown
measure_command 9 "mover --version"
measure_command 1 "mover cluster up --namespaces 2"
gateway_url="$(mover cluster status --json | jq --raw-output '.gatewayUrls[0]')"
API_URL="$gateway_url/api/v1"
authorization="Authorization: Bearer $(<cluster/admin.token)"
printf 'silent\nfail\nheader = "%s"\n' "$authorization" >api.conf
export GIT_CONFIG_COUNT=2 GIT_CONFIG_KEY_0=http.extraHeader GIT_CONFIG_VALUE_0="$authorization" \
  GIT_CONFIG_KEY_1="url.$gateway_url/.insteadOf" GIT_CONFIG_VALUE_1=gateway:

echo "Small inputs"
measure_repository small 5
measure_command 5 'mover volume create acme/volume-$$ --size 8GiB'
measure_cluster

echo "Large inputs"
measure_repository large 1
measure_command 1 "mover repo import tree --name tree"
measure_command 1 "curl -K api.conf $API_URL/resources/bulk-create -d @bulk.json"
measure_cluster

#!/usr/bin/env bash
# Migrates a fleet that receives pushes into a temporary cluster, killing and pausing the importer in
# its final step. Then drains it with one source member dead, exports it and restores it into a second
# cluster. Exits 0 only if every acknowledged push is there. Needs git and jq. See docs/migration.md.
# Usage: migration.sh [REPOSITORY_COUNT]    (default 3000, at least 300)
set -euo pipefail
shopt -s nullglob

REPOSITORY_COUNT="${1:-3000}"
WRITER_COUNT=6
KILL_COUNT=3
BLOCK_TIMEOUT_SECONDS=5
PATH="${MOVER_BIN_DIRECTORY:-$(dirname "$(readlink -f "$0")")/../bin}:$PATH"
WORK_DIRECTORY="$(mktemp --directory)"
IMPORT_ARGUMENTS=(repo import fleet --name-map names.txt --namespace ns-1 --json)
FINALIZE_ARGUMENTS=("${IMPORT_ARGUMENTS[@]}" --finalize --block-timeout "${BLOCK_TIMEOUT_SECONDS}s")
export MOVER_CLUSTER="$WORK_DIRECTORY/first-cluster" XDG_STATE_HOME="$WORK_DIRECTORY/state"
export GIT_CONFIG_NOSYSTEM=1 GIT_CONFIG_GLOBAL="$WORK_DIRECTORY/gitconfig" GIT_TERMINAL_PROMPT=0 LC_ALL=C.UTF-8

clean_up() {
  jobs -p | xargs --no-run-if-empty kill -KILL 2>/dev/null || true
  mover cluster down >/dev/null || true
  chmod -R u+w "$WORK_DIRECTORY"
  rm -rf "$WORK_DIRECTORY"
}
trap clean_up EXIT
cd "$WORK_DIRECTORY"

report_failure() {
  echo "FAILED: $*" >&2
  exit 1
}

# Runs the command after the label $1 with its output in result.json, and prints its duration.
measure_command() {
  local start_micros="${EPOCHREALTIME/./}"
  "${@:2}" >result.json 2>errors.txt || report_failure "$1: $(tail -n 5 errors.txt)"
  printf '%8d ms  %s (load average %s)\n' \
    $(((${EPOCHREALTIME/./} - start_micros) / 1000)) "$1" "$(cut -d ' ' -f 1 /proc/loadavg)"
}

start_cluster() {
  mover cluster up --namespaces "$1" --gateways 1 --set sweep.oldCopyRetention=0s >/dev/null
  GATEWAY_URL="$(mover cluster status --json | jq -r '.gatewayUrls[0]')"
  git config --global "http.$GATEWAY_URL.extraHeader" "Authorization: Bearer $(<"$MOVER_CLUSTER/admin.token")"
}

# Sets SOURCE_PATHS, in the order in which the importer visits them.
create_fleet() {
  local index hash
  git init --quiet --template= --initial-branch=main template
  for index in {1..20}; do
    head --bytes=1K /dev/urandom >"template/file-$index"
    git -C template add .
    git -C template commit --quiet --message "$index"
  done
  git clone --quiet --bare --no-local --template= template template.git
  for ((index = 0; index < REPOSITORY_COUNT; index++)); do
    printf -v hash '%08x' $((index * (0xffffffff / REPOSITORY_COUNT)))
    SOURCE_PATHS[index]="fleet/@hashed/${hash:0:2}/${hash:2:2}/$hash.git"
    mkdir -p "${SOURCE_PATHS[index]%/*}"
    cp -r template.git "${SOURCE_PATHS[index]}"
    printf '%s\tacme/%d\r\n' "${SOURCE_PATHS[index]#fleet/}" "$index"
  done >names.txt
}

# Each push advances a branch and creates a tag, so that a later push cannot hide its loss. Odd
# writers push where the final step is about to run; even ones prefer a few repositories.
run_writer() {
  local writer="$1" sequence=0 first_unmoved=0 index commit output
  local -a urls=() tips=()
  git clone --quiet --bare template.git "writer-$writer"
  export GIT_DIR="writer-$writer"
  until [[ -e stop-writers ]]; do
    while ((first_unmoved < REPOSITORY_COUNT)) && [[ -e "${SOURCE_PATHS[first_unmoved]}/mover-import/moved" ]]; do
      ((++first_unmoved))
    done
    index=$(((writer % 2 ? first_unmoved + RANDOM % 32 : (RANDOM >> RANDOM % 12) * 7919) % REPOSITORY_COUNT))
    ((++sequence))
    commit="$(git commit-tree -p "${tips[index]:-main}" -m "$writer-$sequence" 'main^{tree}')"
    if output="$(git push --atomic "${urls[index]:-${SOURCE_PATHS[index]}}" \
      "+$commit:refs/heads/writer-$writer" "$commit:refs/tags/$writer-$sequence" 2>&1)"; then
      tips[index]="$commit"
      printf '%d %s\trefs/tags/%s\n' "$index" "$commit" "$writer-$sequence" >>acknowledged.txt
      echo "acknowledged${urls[index]:+ by mover}"
    elif [[ "$output" =~ has\ moved\ to\ ([^[:space:]]+) ]]; then
      urls[index]="${BASH_REMATCH[1]}"
      [[ "$output" =~ pre-receive\ hook\ declined|hidden\ ref ]] && echo "moved" || echo "moved, after pre-receive"
    elif [[ "$output" == *"briefly read-only"* ]]; then
      [[ "$output" == *"pre-receive hook declined"* ]] && echo "blocked" || echo "blocked, after pre-receive"
    else
      echo "error: ${output//$'\n'/ }"
    fi
  done >>outcomes.txt
}

# Starts the final step, and stops it once $1 repositories have moved and another is blocked.
# Sets IMPORTER_ID and BLOCK_FILES.
suspend_final_step() {
  local moved_files=()
  touch start-marker
  mover "${FINALIZE_ARGUMENTS[@]}" >interrupted.json 2>errors.txt &
  IMPORTER_ID=$!
  BLOCK_FILES=()
  while ((${#BLOCK_FILES[@]} == 0)); do
    kill -CONT "$IMPORTER_ID" || report_failure "the importer ended early: $(tail -n 5 errors.txt)"
    sleep 0.05
    moved_files=(fleet/@hashed/*/*/*/mover-import/move[d])
    if ((${#moved_files[@]} >= $1)); then
      kill -STOP "$IMPORTER_ID"
      sleep 0.2
      mapfile -t BLOCK_FILES < <(find fleet/@hashed/*/*/*/mover-impor[t] -name 'block.*' -newer start-marker)
    fi
  done
}

# Pushes the tag $1 to every repository in BLOCK_FILES once its block has expired.
push_after_expiry() {
  local index
  sleep $((BLOCK_TIMEOUT_SECONDS + 1))
  for index in "${!SOURCE_PATHS[@]}"; do
    if [[ "${BLOCK_FILES[*]}" == *"${SOURCE_PATHS[index]}"* ]]; then
      git --git-dir=template.git push --quiet "${SOURCE_PATHS[index]}" "main:refs/tags/$1" ||
        report_failure "the block of ${SOURCE_PATHS[index]} did not expire"
      printf '%d %s\trefs/tags/%s\n' "$index" "$(git -C template.git rev-parse main)" "$1" >>acknowledged.txt
    fi
  done
}

# Writes the refs and HEAD of every repository in the cluster to the file $1.
list_cluster_refs() {
  # shellcheck disable=SC2016
  seq 0 $((REPOSITORY_COUNT - 1)) | xargs -P 8 -n 1 bash -o pipefail -c \
    'git ls-remote --symref "$0/acme/$1.git" | sed --unbuffered "s/^/$1 /"' "$GATEWAY_URL" | sort >"$1"
}

git config --global user.name Writer
git config --global user.email writer@example.invalid
create_fleet
start_cluster 2
WRITER_IDS=()
for ((writer = 0; writer < WRITER_COUNT; writer++)); do
  run_writer "$writer" &
  WRITER_IDS+=($!)
done

measure_command 'first import' mover "${IMPORT_ARGUMENTS[@]}"
measure_command 'repeated import' mover "${IMPORT_ARGUMENTS[@]}"
mover "${IMPORT_ARGUMENTS[@]}" --follow --interval 1s >/dev/null 2>follower.txt &
FOLLOWER_ID=$!
until sleep 1 && (($(grep -c ' unchanged, ' follower.txt) >= 4)); do kill -0 "$FOLLOWER_ID"; done
echo "a round of --follow: $(grep ' unchanged, ' follower.txt | tail -n 1)"

for ((round = 1; round <= KILL_COUNT; round++)); do
  suspend_final_step $((round * REPOSITORY_COUNT / 10))
  kill -KILL "$IMPORTER_ID"
  wait "$IMPORTER_ID" 2>/dev/null || true
  push_after_expiry "killed-$round"
  echo "killed the importer with ${#BLOCK_FILES[@]} repositories blocked; each accepted a push after the timeout"
done
suspend_final_step $((round * REPOSITORY_COUNT / 10))
push_after_expiry paused
kill -CONT "$IMPORTER_ID"
SECONDS=0
wait "$IMPORTER_ID" || true
for block_file in "${BLOCK_FILES[@]}"; do
  [[ ! -e "${block_file%/*}/moved" ]] || report_failure "the importer committed the expired $block_file"
done
echo "paused the importer with ${#BLOCK_FILES[@]} repositories blocked; it committed none of them, and ended after $SECONDS s:" \
  "$(jq -c 'group_by(.status) | map({(.[0].status): length}) | add' interrupted.json)"
measure_command 'repeated final step' mover "${FINALIZE_ARGUMENTS[@]}"
wait "$FOLLOWER_ID"
grep 'cannot be imported' follower.txt || true

kill -KILL "$(mover cluster status --json | jq '[.nodes[] | select(.namespace == "ns-1")][0].pid')"
measure_command 'drain with one source member dead' mover drain start ns-1 --wait
mover drain show ns-1 --json >status.json
jq -r '"\(.verdict): \(.summary)"' status.json
dead_node="$(jq -r '.nextCommand | capture("node remove (?<id>[^ ]+)").id' status.json)"
measure_command "node remove $dead_node" mover node remove "$dead_node"
measure_command 'drain finish' mover drain finish ns-1 --timeout 10m
mover drain show ns-1 --json | jq -er 'select(.safeToSwitchOff) | "\(.verdict): \(.summary)"'

measure_command 'export' mover repo export --to export
touch stop-writers
for writer_id in "${WRITER_IDS[@]}"; do wait "$writer_id"; done
measure_command 'repeated export' mover repo export --to export
list_cluster_refs first-refs.txt
mover cluster down >/dev/null
MOVER_CLUSTER="$WORK_DIRECTORY/second-cluster"
start_cluster 1
measure_command 'restore' mover repo import export
list_cluster_refs second-refs.txt
measure_command 'final step of the whole export, without pushes' mover repo import export --finalize

sort outcomes.txt | uniq --count
lost_count="$(sort acknowledged.txt | comm -23 - second-refs.txt | wc -l)"
echo "$lost_count of $(wc -l <acknowledged.txt) acknowledged pushes are lost"
((lost_count == 0)) || report_failure "acknowledged pushes are lost"
cmp first-refs.txt second-refs.txt || report_failure "the restored refs differ"
! grep -q '^error' outcomes.txt || report_failure "pushes failed for an unexpected reason"
echo "both clusters list the same $(wc -l <second-refs.txt) lines of refs and HEADs"

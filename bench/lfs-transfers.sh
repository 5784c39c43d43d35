#!/usr/bin/env bash
# Times stock git-lfs against a local cluster, beside a plain copy of the same files.
set -euo pipefail

USAGE="usage: lfs-transfers.sh COUNTxKIB...

Each argument is a set of random objects, such as 5000x16. Prints one line of seconds for each:
one and three copies with cp and sync, the upload, the download, and a move of the repository."
[[ $# -gt 0 && "$1" != --help ]] || { echo "$USAGE" >&2 && exit 2; }

mover="$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/../bin/mover"
directory="$(mktemp --directory)"
export MOVER_CLUSTER="$directory/cluster" GIT_CONFIG_GLOBAL="$directory/gitconfig"
trap '"$mover" cluster down >/dev/null; rm -rf "$directory"' EXIT

measure_seconds() {
  local start_nanos
  sync --file-system "$directory"
  start_nanos="$(date +%s%N)"
  "$@" >/dev/null
  awk "BEGIN { printf \"%.2f\", ($(date +%s%N) - $start_nanos) / 1e9 }"
}

copy_objects() {
  local index
  for ((index = 0; index < $1; index++)); do
    cp --recursive --reflink=never "$source/.git/lfs/objects" "$directory/work/copy-$index" &
  done
  wait
  sync --file-system "$directory"
}

measure_set() {
  local name="lfs/$1-$RANDOM" count="${1%x*}" kib="${1#*x}" source="$directory/work/source"
  local url="http://user:$token@${gateway#http://}/$name.git" one three upload download move
  "$mover" repo create "$name" --namespace ns-1 >/dev/null
  git init --quiet --initial-branch=main "$source"
  git -C "$source" lfs track '*.bin' >/dev/null
  head --bytes=$((count * kib << 10)) <(openssl enc -aes-128-ctr -pbkdf2 -pass "pass:$name" </dev/zero 2>/dev/null) |
    split --bytes="${kib}K" --suffix-length=5 --additional-suffix=.bin - "$source/"
  git -C "$source" add --all
  git -C "$source" -c user.name=bench -c user.email=bench@localhost commit --quiet --message=Add
  rm "$source"/*.bin
  one="$(measure_seconds copy_objects 1)"
  rm -r "$directory"/work/copy-*
  three="$(measure_seconds copy_objects 3)"
  rm -r "$directory"/work/copy-*
  upload="$(measure_seconds git -C "$source" lfs push --all "$url")"
  git -C "$source" push --quiet --no-verify "$url" main
  git clone --quiet --no-checkout "$url" "$directory/work/clone"
  download="$(measure_seconds git -C "$directory/work/clone" lfs fetch)"
  diff --recursive --brief "$source/.git/lfs/objects" "$directory/work/clone/.git/lfs/objects"
  move="$(measure_seconds "$mover" move start "$name" --to ns-2 --wait)"
  echo "$1 copy=$one three_copies=$three upload=$upload download=$download move=$move"
  rm -rf "$directory/work"
}

git lfs install --skip-repo >/dev/null
git config --global gc.auto 0
"$mover" cluster up --namespaces 2 --gateways 1 --set sweep.oldCopyRetention=0s >/dev/null
gateway="$("$mover" cluster status --json | jq -r '.gatewayUrls[0]')"
token="$("$mover" token create --scope write --resource '*' --json | jq -r .token)"
for object_set in "$@"; do
  measure_set "$object_set"
done

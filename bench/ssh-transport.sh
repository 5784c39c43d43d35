#!/usr/bin/env bash
# Times stock git over SSH against a local cluster, beside OpenSSH with stock git and mover's HTTP.
set -euo pipefail

USAGE="usage: ssh-transport.sh BARE_REPOSITORY [ROUND_COUNT]

Each round prints one line for each server: the milliseconds of an ls-remote, a small push and a
small fetch (means of 10), the seconds of a push and a clone of BARE_REPOSITORY and of 256 MiB of
random data, and the ls-remote commands per second of 16 clients. Round 0 warms up mover.
All clients use the key exchange curve25519-sha256. Needs root, for a private sshd on loopback."
[[ $# -gt 0 && "$1" != --help ]] || { echo "$USAGE" >&2 && exit 2; }

source_repository="$(readlink -f "$1")"
mover="$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/../bin/mover"
directory="$(mktemp --directory)"
sshd_port=22022
export MOVER_CLUSTER="$directory/cluster" GIT_CONFIG_GLOBAL="$directory/gitconfig"
export GIT_SSH_COMMAND="ssh -F $directory/ssh_config" GIT_SSH_VARIANT=ssh
trap '"$mover" cluster down >/dev/null; kill "$(<"$directory/sshd.pid")"; rm -rf "$directory"' EXIT

# Prints the time of a command in nanoseconds, divided by $1.
measure_time() {
  local divisor="$1" start_nanos
  shift
  start_nanos="$(date +%s%N)"
  "$@" >/dev/null
  awk "BEGIN { printf \"%.2f\", ($(date +%s%N) - $start_nanos) / $divisor }"
}

list_refs() {
  seq "$2" | xargs --max-procs="$3" -I{} git ls-remote "$1"
}

push_commits() {
  local index
  for ((index = 9; index >= 0; index--)); do
    git -C "$directory/small" push --quiet "$1" "main~$index:refs/heads/$index"
  done
}

fetch_commits() {
  local index
  for ((index = 9; index >= 0; index--)); do
    git -C "$directory/clone" fetch --quiet "$1" "$index:$index"
  done
}

# Prints the URL of a new repository.
create_repository() {
  if [[ "$1" == openssh ]]; then
    git init --quiet --bare "$directory/served/$2.git"
    echo "ssh://127.0.0.1:$sshd_port$directory/served/$2.git"
  else
    "$mover" repo create "$2" >/dev/null
    [[ "$1" == mover-ssh ]] && echo "$ssh_url/$2.git" || echo "$http_url/$2.git"
  fi
}

measure_server() {
  local url line="round=$2 $1" input
  url="$(create_repository "$1" "$1-small-$2")"
  git init --quiet --bare "$directory/clone"
  line+=" push_ms=$(measure_time 10e6 push_commits "$url")"
  line+=" fetch_ms=$(measure_time 10e6 fetch_commits "$url")"
  line+=" ls_remote_ms=$(measure_time 10e6 list_refs "$url" 10 1)"
  line+=" ls_remote_per_s=$(awk "BEGIN { printf \"%d\", 320 / $(measure_time 1e9 list_refs "$url" 320 16) }")"
  for input in history random; do
    rm -rf "$directory/clone"
    url="$(create_repository "$1" "$1-$input-$2")"
    line+=" ${input}_push_s=$(measure_time 1e9 git -C "$directory/$input" push --quiet --all "$url")"
    line+=" ${input}_clone_s=$(measure_time 1e9 git clone --quiet --bare "$url" "$directory/clone")"
    cmp <(git -C "$directory/$input" show-ref --heads) <(git -C "$directory/clone" show-ref --heads)
  done
  rm -rf "$directory/clone" "$directory/served"
  echo "$line"
}

git config --global gc.auto 0
git config --global receive.autogc false
git config --global user.name bench
git config --global user.email bench@localhost
git clone --quiet --bare --no-tags "$source_repository" "$directory/history"
git init --quiet --initial-branch=main "$directory/random"
head --bytes=256M /dev/urandom | split --bytes=16M - "$directory/random/"
git -C "$directory/random" -c core.bigFileThreshold=1m -c core.compression=0 add --all
git -C "$directory/random" commit --quiet --message=Add
git -C "$directory/random" config pack.window 0
git init --quiet --initial-branch=main "$directory/small"
for index in {1..10}; do
  head --bytes=2K /dev/urandom >"$directory/small/$index"
  git -C "$directory/small" add --all
  git -C "$directory/small" commit --quiet --message="$index"
done

ssh-keygen -q -t ed25519 -N '' -f "$directory/key"
ssh-keygen -q -t ed25519 -N '' -f "$directory/host_key"
cat >"$directory/ssh_config" <<CONFIG
IdentityFile $directory/key
IdentitiesOnly yes
KexAlgorithms curve25519-sha256
StrictHostKeyChecking accept-new
UserKnownHostsFile $directory/known_hosts
LogLevel error
CONFIG
# Like mover, the peer checks pushed objects, keeps their pack, syncs, and searches no deltas among
# large blobs. An empty HOME spares it the user's shell profile.
cat >"$directory/served-gitconfig" <<CONFIG
[core]
fsync = all
bigFileThreshold = 1m
[receive]
unpackLimit = 10
fsckObjects = true
autogc = false
[receive "fsck"]
badTimezone = ignore
missingSpaceBeforeDate = ignore
zeroPaddedFilemode = ignore
CONFIG
cat >"$directory/sshd_config" <<CONFIG
ListenAddress 127.0.0.1:$sshd_port
HostKey $directory/host_key
PidFile $directory/sshd.pid
AuthorizedKeysFile $directory/authorized_keys
AuthenticationMethods publickey
AcceptEnv GIT_PROTOCOL
SetEnv GIT_CONFIG_GLOBAL=$directory/served-gitconfig HOME=$directory
MaxStartups 1000
StrictModes no
UsePAM no
CONFIG
echo "restrict,command=\"exec git-shell -c \\\"\$SSH_ORIGINAL_COMMAND\\\"\" $(<"$directory/key.pub")" >"$directory/authorized_keys"
mkdir --parents /run/sshd
/usr/sbin/sshd -f "$directory/sshd_config"

"$mover" cluster up --namespaces 1 --gateways 1 >/dev/null
"$mover" ssh-key add "$directory/key.pub" --subject bench --scope write --resource '*' >/dev/null
token="$("$mover" token create --scope write --resource '*' --json | jq -r .token)"
ssh_url="$("$mover" cluster status --json | jq -r '.sshUrls[0]')"
http_url="$("$mover" cluster status --json | jq -r '.gatewayUrls[0]' | sed "s|//|//user:$token@|")"
measure_server mover-ssh 0
for ((round = 1; round <= ${2:-3}; round++)); do
  for server in openssh mover-ssh mover-http; do
    measure_server "$server" "$round"
  done
done

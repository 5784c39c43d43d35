# shellcheck shell=bash disable=SC2154
# File transfer and barriers between the machines, for machine.sh. Each machine runs an rsync daemon
# that admits only the listed hosts. A barrier is a set of empty files on the first client.

RSYNC_PORT=8730
BARRIER_TIMEOUT_SECONDS=3600

# Prints the URL of module $2 (default: exchange) on host $1.
format_url() {
  echo "rsync://$1:$RSYNC_PORT/${2:-exchange}"
}

resolve_host() {
  if [[ "$1" =~ ^[0-9.]+$ ]]; then echo "$1"; else getent ahostsv4 "$1" | awk 'NR == 1 {print $1}'; fi
}

start_rsync_daemon() {
  exchange_directory="$work_directory/exchange"
  mkdir -p "$exchange_directory/barriers"
  touch "$work_directory/empty"
  local name addresses=()
  for name in "${all_hosts[@]}"; do addresses+=("$(resolve_host "$name")"); done
  cat >"$work_directory/rsyncd.conf" <<CONFIG
uid = $(id -u)
gid = $(id -g)
use chroot = no
reverse lookup = no
listen backlog = 256
hosts allow = ${addresses[*]}
log file = /dev/null
[exchange]
path = $exchange_directory
read only = no
[data]
path = $data_directory
read only = yes
CONFIG
  rsync --daemon --no-detach --config="$work_directory/rsyncd.conf" --address="$(resolve_host "$host")" --port="$RSYNC_PORT" </dev/null &
}

upload_marker() {
  rsync --contimeout=5 --timeout=30 "$work_directory/empty" "$(format_url "${clients[0]}")/barriers/$1@$host"
}

list_markers() {
  rsync --contimeout=5 --timeout=30 --list-only --include="$1@*" --include='failed@*' --exclude='*' \
    "$(format_url "${clients[0]}")/barriers/"
}

# Returns when all hosts have reached the step $1, which it checks every $2 seconds. Fails if a host has failed.
await_hosts() {
  local barrier="$run_name-$1" deadline=$((SECONDS + BARRIER_TIMEOUT_SECONDS)) contact_seconds=$SECONDS markers
  local is_uploaded=false
  while ((SECONDS < deadline)); do
    if { "$is_uploaded" || upload_marker "$barrier"; } 2>/dev/null && is_uploaded=true && markers="$(list_markers "$barrier" 2>/dev/null)"; then
      contact_seconds=$SECONDS
      [[ ! "$markers" =~ failed@([^[:space:]]+) ]] || fail "stopping, because ${BASH_REMATCH[1]} has failed"
      (($(grep --count @ <<<"$markers") < ${#all_hosts[@]})) || return 0
    fi
    ((SECONDS - contact_seconds < 60)) || fail "the rsync daemon of ${clients[0]} has not answered for 60 s"
    sleep "${2:-0.3}"
  done
  fail "not all hosts have reached $barrier after $BARRIER_TIMEOUT_SECONDS s"
}

upload_run_files() {
  rsync --archive "$run_directory" "$(format_url "${clients[0]}")/"
}

report_failure() {
  upload_marker failed 2>/dev/null
  # The other hosts need the first client's daemon to see the marker.
  [[ "$host" != "${clients[0]}" ]] || sleep 3
}

# The first client's daemon must outlast the other hosts' last barrier, and end before they can start again.
leave_exchange() {
  if [[ "$host" == "${clients[0]}" ]]; then
    await_hosts left
  else
    upload_marker "$run_name-left"
    while list_markers "$run_name-left" 2>/dev/null | grep --quiet "@$host$"; do sleep 0.3; done
  fi
}

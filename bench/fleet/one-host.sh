#!/usr/bin/env bash
# Runs the fleet benchmark on one host, as root; see docs/benchmark.md. Each machine is a network namespace.
# They are inside private PID, mount and network namespaces, so every process, mount and link ends with this script.
# shellcheck source-path=SCRIPTDIR
set -euo pipefail

SCRIPT_DIRECTORY="$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")"
source "$SCRIPT_DIRECTORY/options.sh"
source "$SCRIPT_DIRECTORY/disk.sh"

# shellcheck disable=SC2054 # The commas separate hosts.
DEFAULT_OPTIONS=(
  --shared-host --destinations 10.0.0.21,10.0.0.22,10.0.0.23
  --directory-hosts 10.0.0.31,10.0.0.32,10.0.0.33 --gateways 10.0.0.41,10.0.0.42 --clients 10.0.0.51
  --link-rate 400mbit
)

create_network() {
  mkdir -p /run/netns
  mount -t tmpfs none /run/netns
  ip link add name bridge0 up type bridge
  local address
  for address in "${all_hosts[@]}"; do
    ip netns add "$address"
    ip link add name "port${address##*.}" master bridge0 up type veth peer name eth0 netns "$address"
    ip -netns "$address" address add "$address/24" dev eth0
    ip -netns "$address" link set eth0 up
    ip -netns "$address" link set lo up
  done
}

# Runs as process 1 of the private namespaces.
run_machines() {
  parse_options "$@"
  create_network
  # "ip netns exec" mounts a new /sys, which has no cgroups.
  export MOVER_BLKIO_DIRECTORY=/run/netns/blkio
  [[ ! -d /sys/fs/cgroup/blkio ]] || mount --mkdir --bind /sys/fs/cgroup/blkio "$MOVER_BLKIO_DIRECTORY"
  local address
  for address in "${all_hosts[@]}"; do
    ip netns exec "$address" "$SCRIPT_DIRECTORY/machine.sh" "$@" --host "$address" &
  done
  local exit_status=0 process_id
  for process_id in $(jobs -p); do wait "$process_id" || exit_status=1; done
  return "$exit_status"
}

clean_up() {
  # timeout(1) sends its signal twice.
  trap '' INT TERM HUP
  local machine_directory
  for machine_directory in "$work_directory"/mover-fleet-*; do unthrottle_disk "$machine_directory" || true; done
  # When process 1 exits, the kernel kills the others and waits for them.
  if [[ -n "${unshare_process_id:-}" ]]; then
    pgrep --parent "$unshare_process_id" | xargs --no-run-if-empty kill -KILL || true
    wait "$unshare_process_id" 2>/dev/null || true
  fi
  rm -rf "$work_directory"
}

main() {
  parse_options "${DEFAULT_OPTIONS[@]}" "$@"
  DEFAULT_OPTIONS+=(--source "$(seq -s , -f 10.0.0.%g $((14 - 3 * case_source_count)) 13)")
  ((EUID == 0)) || fail "network namespaces, loop devices and tc need root"
  mkdir -p "$parent_directory"
  work_directory="$(mktemp --directory "$parent_directory/mover-fleet-XXXXXX")"
  trap clean_up EXIT
  trap 'exit 130' INT TERM HUP
  output_directory="${output_directory:-$(mktemp --directory --tmpdir mover-fleet-results-XXXXXX)}"
  echo "The results and logs go to $output_directory" >&2
  "$SCRIPT_DIRECTORY/copy-build.sh" "$launcher" "$work_directory/build"
  "$SCRIPT_DIRECTORY/copy-build.sh" "$generator" "$work_directory/generator"
  local creates_template=false
  if [[ -n "$template_directory" && ! -e "$template_directory/site/population" ]]; then
    mkdir -p "$template_directory"
    exec 9<"$template_directory"
    flock --nonblock 9 || fail "another run is creating --template $template_directory"
    creates_template=true
  fi
  setpriv --pdeathsig KILL unshare --net --pid --fork --kill-child --mount-proc "$SCRIPT_DIRECTORY/one-host.sh" --run-machines \
    "${DEFAULT_OPTIONS[@]}" "$@" --launcher "$work_directory/build/bin/mover" --generator "$work_directory/generator/bin/mover" \
    --directory "$work_directory" --output "$output_directory" &
  unshare_process_id=$!
  local exit_status=0
  wait "$unshare_process_id" || exit_status=$?
  unshare_process_id=""
  # The members' replicas are equal, so this saves two thirds of the space.
  ! "$creates_template" || hardlink --quiet --ignore-time --minimum-size 64K "$template_directory"
  return "$exit_status"
}

if [[ "${1:-}" == --run-machines ]]; then run_machines "${@:2}"; else main "$@"; fi

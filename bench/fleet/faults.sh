# shellcheck shell=bash disable=SC2154
# The machine failures of --faults, for machine.sh. Every machine follows the list, and injects only its own faults.

SINK_INTERFACE=mover-sink
is_isolated=false

await_drain_start() {
  local state
  until state="$(call_api /namespaces/ns-1)" && [[ "$(jq .open <<<"$state")" == false ]]; do
    [[ ! "$(list_markers "$run_name-drained" 2>/dev/null)" =~ failed@ ]] || fail "stopping, because a machine has failed"
    sleep 0.4
  done
  drain_start_millis="$(call_api /drains/ns-1 | jq .startedAtMillis)"
}

# Sleeps until $1 milliseconds after the drain request.
sleep_until() {
  local millis=$((drain_start_millis + $1 - ${EPOCHREALTIME//[!0-9]/} / 1000))
  ((millis <= 0)) || sleep "${millis}e-3"
}

# Returns whether this machine runs the node that has the part $1 in the drain.
is_fault_target() {
  local selector node_id
  case "$1" in
    source-leader) selector='.namespace == "ns-1" and .leader' ;;
    source-follower) selector='.namespace == "ns-1" and (.leader | not)' ;;
    destination-leader) selector='.namespace == "ns-2" and .leader' ;;
    relay) selector='.namespace == "ns-2" and (.leader | not)' ;;
    directory-leader) selector='.role == "directory" and .leader' ;;
    coordinator)
      # Only the coordinator that drives the drain keeps logging moves.
      find "$run_directory" -name 'coordinator-*.log' -newermt '2 seconds ago' -exec tail --lines=20 {} + | grep --quiet move_id=
      return
      ;;
  esac
  node_id="$(call_api /nodes | jq --raw-output "first(.items[] | select($selector)).id")"
  [[ -e "$site_directory/hosts/$host/$node_id.json" ]]
}

# Diverts the packets of both directions to an unconnected interface, so that neither side gets an error.
isolate_machine() {
  interface="$(find_interface)"
  is_isolated=true
  ip link add name "$SINK_INTERFACE" up type veth peer name "$SINK_INTERFACE-end"
  ip link set "$SINK_INTERFACE-end" up
  tc qdisc add dev "$interface" clsact
  local direction
  for direction in egress ingress; do
    tc filter add dev "$interface" "$direction" protocol ip u32 match u32 0 0 action mirred egress redirect dev "$SINK_INTERFACE"
  done
}

reconnect_machine() {
  "$is_isolated" || return 0
  tc qdisc delete dev "$interface" clsact
  ip link delete "$SINK_INTERFACE"
  is_isolated=false
}

# Injects a fault of kind $2 into the machine that has the part $1, and ends it after --fault-duration.
inject_fault() {
  local start_millis=$((${EPOCHREALTIME//[!0-9]/} / 1000))
  [[ "$2" == kill ]] || isolate_machine
  [[ "$2" == partition ]] || stop_nodes KILL
  sleep "$fault_seconds"
  reconnect_machine
  [[ "$2" == partition ]] || launch_nodes
  cat >"$run_directory/fault-$start_millis.json" <<JSON
{"target": "$1", "kind": "$2", "host": "$host", "startMillis": $start_millis, "endMillis": $((${EPOCHREALTIME//[!0-9]/} / 1000))}
JSON
}

inject_faults() {
  [[ -n "$fault_list" && "$role" != client ]] && ! find_index "$host" "${gateways[@]}" >/dev/null || return 0
  [[ "$role" != destination || "$fault_list" =~ destination-leader|relay ]] || return 0
  await_drain_start
  local fault offset_seconds target kind
  for fault in ${fault_list//,/ }; do
    IFS=: read -r offset_seconds target kind <<<"$fault"
    sleep_until $((offset_seconds * 1000 - 1000))
    is_fault_target "$target" || continue
    sleep_until $((offset_seconds * 1000))
    inject_fault "$target" "$kind"
  done
}

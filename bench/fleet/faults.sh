# shellcheck shell=bash disable=SC2154
# The machine failures of --faults and --slow-member, for machine.sh. Every machine follows the list, and injects only its own faults.

SINK_INTERFACE=mover-sink
is_isolated=false
slow_process_id=""

await_drain_start() {
  local drain
  until drain="$(call_api /drains/ns-1)"; do
    [[ ! "$(list_markers "$run_name-drained" 2>/dev/null)" =~ failed@ ]] || fail "stopping, because a machine has failed"
    sleep 0.4
  done
  drain_start_millis="$(jq .startedAtMillis <<<"$drain")"
}

# Sleeps until $1 milliseconds after the drain request.
sleep_until() {
  local millis=$((drain_start_millis + $1 - ${EPOCHREALTIME//[!0-9]/} / 1000))
  ((millis <= 0)) || sleep "${millis}e-3"
}

# Returns whether this machine runs the node that has the part $1 in the drain, and sets node_id.
is_fault_target() {
  local selector destination="ns-$((source_count + 1))"
  case "$1" in
    source-leader) selector='.namespace == "ns-1" and .leader' ;;
    source-follower) selector='.namespace == "ns-1" and (.leader | not)' ;;
    destination-leader) selector=".namespace == \"$destination\" and .leader" ;;
    relay) selector=".namespace == \"$destination\" and (.leader | not)" ;;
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
  is_isolated=true
  ip link add name "$SINK_INTERFACE" up type veth peer name "$SINK_INTERFACE-end"
  ip link set "$SINK_INTERFACE-end" up
  tc qdisc replace dev "$interface" clsact
  local direction
  for direction in egress ingress; do
    tc filter add dev "$interface" "$direction" protocol ip priority 1 u32 match u32 0 0 action mirred egress redirect dev "$SINK_INTERFACE"
  done
}

reconnect_machine() {
  "$is_isolated" || return 0
  if [[ -n "$delay_process_id" ]]; then
    tc filter delete dev "$interface" egress priority 1
    tc filter delete dev "$interface" ingress priority 1
  else
    tc qdisc delete dev "$interface" clsact
  fi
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

# Stops one follower for nine tenths of every 100 ms, until resume_slow_member.
slow_down_member() {
  "$has_slow_member" && [[ "$role" == destination ]] && is_fault_target relay || return 0
  slow_process_id="${process_id_by_node[$node_id]}"
  echo "The slow member is $node_id" >&2
  while kill -STOP "$slow_process_id" && pause_for 0.09 && kill -CONT "$slow_process_id"; do pause_for 0.01; done &
  slowing_process_id=$!
}

resume_slow_member() {
  [[ -n "$slow_process_id" ]] || return 0
  kill "$slowing_process_id" 2>/dev/null || true
  wait "$slowing_process_id" || true
  kill -CONT "$slow_process_id" 2>/dev/null || true
  slow_process_id=""
}

inject_faults() {
  [[ -n "$fault_list" && "$role" != client && "$role" != gateway ]] || return 0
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

#!/usr/bin/env python3
"""Exhaustive model of the designs in cutover-in-two-commits.md, for one resource.

Each transition is one entry in one replicated log. A command that rests on another log stays
enabled for ever once it was sent, even after that log has lost the evidence. That covers delay,
duplication, reordering and stale leaders. A copy's content is its list of writes, which stands for
both its version and its digest. With `--loss`, one log returns once to any of its earlier states.

Not modelled: replication inside a namespace, files, and the steps after Retire.

Usage: cutover-model.py [--loss] [--moves N] [--writes N] [DESIGN...]
"""

import argparse
from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

DESIGNS = {
    "three_commits": set(),
    "remainder": {"remainder", "stores_remainder", "expires_changes"},
    "remainder_not_stored": {"remainder", "expires_changes"},
    "remainder_without_expiry": {"remainder", "stores_remainder"},
    "forward": {"forward"},
    "forward_acknowledged_after_activate": {"forward", "awaits_activate"},
}
Writes = tuple[int, ...]


class Copy(NamedTuple):
    """One copy of the resource. Its index in State.copies is its epoch."""

    state: str = "ABSENT"
    writes: Writes = ()
    is_verified: bool = False
    minimum_replica_version: int = 0
    pin_epoch: int = 0
    aborted_epoch: int = 0
    successor_epoch: int = 0
    minimum_remainder_version: int = 0
    remainder_base: int = -1
    forwarded: Writes = ()
    is_held: bool = False


class State(NamedTuple):
    copies: tuple[Copy, ...] = (Copy("ACTIVE"),)
    source_epochs: tuple[int, ...] = (0,)
    route_epoch: int = 0
    open_move_epoch: int = 0
    commands: frozenset[tuple] = frozenset()
    write_count: int = 0
    acknowledged: frozenset[tuple[int, int]] = frozenset()  # (write, epoch of the log that has it)
    earlier_disk: tuple[int, Copy] | None = None
    lost_epoch: int = -1

    def update_copy(self, epoch: int, **changes: object) -> "State":
        copies = list(self.copies)
        copies[epoch] = copies[epoch]._replace(**changes)
        return self._replace(copies=tuple(copies))

    def send_command(self, *command: object) -> "State":
        return self._replace(commands=self.commands | {command})

    def acknowledge_write(self, write: int, epoch: int) -> "State":
        return self._replace(acknowledged=self.acknowledged | {(write, epoch)})


Transition = tuple[str, State]


def generate_senders(state: State, move: int, design: set[str], limits) -> Iterator[Transition]:
    """Read one log, and send a command to another."""
    source_epoch = state.source_epochs[move]
    source, destination = state.copies[source_epoch], state.copies[move]
    if source.pin_epoch == move and destination.state == "STAGING":
        is_sealed = source.successor_epoch == move
        # The changes in memory may be lost at any time, so a sealed copy has only its remainder.
        if not is_sealed:
            yield "sendChanges", state.send_command("Changes", move, source.writes)
        elif 0 <= source.remainder_base <= len(destination.writes):
            yield "sendRemainder", state.send_command("Changes", move, source.writes)
        if not is_sealed and len(source.writes) > len(destination.writes):
            expired = state
            if "expires_changes" in design:
                expired = state.update_copy(source_epoch, minimum_remainder_version=len(source.writes))
            yield "sendRestage", expired.send_command("Restage", move, len(source.writes))
        if destination.is_verified:
            yield "sendSeal", state.send_command("Seal", move, destination.writes)
        if (
            "forward" in design
            and ("Seal", move, source.writes) in state.commands
            and not source.is_held
            and state.write_count < limits.writes
        ):
            sent = state.send_command("Forward", move, source.writes, state.write_count)
            yield "sendForward", sent._replace(write_count=state.write_count + 1)
    if source.successor_epoch == move and source.state == "SEALED":
        yield "sendActivate", state.send_command("Activate", move, source.writes)
        if destination.state == "ACTIVE" or "awaits_activate" not in design:
            for write in destination.forwarded:
                yield "acknowledgeForwarded", state.acknowledge_write(write, move)
    if source.aborted_epoch >= move and source.successor_epoch != move:
        yield "sendDiscard", state.send_command("Discard", move)


def apply_command(state: State, command: tuple, design: set[str]) -> State | None:
    name, move, *arguments = command
    source_epoch = state.source_epochs[move]
    source, destination = state.copies[source_epoch], state.copies[move]
    if name == "Seal":
        base = arguments[0]
        has_remainder = (
            "remainder" in design
            and source.writes[: len(base)] == base
            and len(base) >= source.minimum_remainder_version
        )
        if source.state == "ACTIVE" and source.pin_epoch == move and not source.is_held:
            if source.writes == base or has_remainder:
                stored_base = len(base) if "stores_remainder" in design else -1
                return state.update_copy(source_epoch, state="SEALED", successor_epoch=move, remainder_base=stored_base)
        return None
    if name == "Discard" and destination.state in ("ABSENT", "STAGING"):
        return state.update_copy(move, state="DELETED", writes=(), forwarded=())
    if destination.state != "STAGING":
        return None
    version = len(destination.writes)
    if name == "Changes" and len(arguments[0]) >= max(version, destination.minimum_replica_version):
        # Append keeps the destination's own prefix, and Verify follows a restore.
        writes = destination.writes + arguments[0][version:] if destination.is_verified else arguments[0]
        return state.update_copy(move, writes=writes, is_verified=True, forwarded=destination.forwarded if writes == destination.writes else ())
    if name == "Restage" and arguments[0] > max(version, destination.minimum_replica_version):
        return state.update_copy(move, is_verified=False, minimum_replica_version=arguments[0], forwarded=())
    if not destination.is_verified or name not in ("Forward", "Activate") or destination.writes != arguments[0]:
        return None
    if name == "Forward":
        return None if destination.forwarded else state.update_copy(move, forwarded=(arguments[1],))
    return state.update_copy(move, state="ACTIVE", writes=destination.writes + destination.forwarded)


def generate_move_transitions(state: State, move: int) -> Iterator[Transition]:
    source_epoch = state.source_epochs[move]
    source, destination = state.copies[source_epoch], state.copies[move]
    is_sealed = source.successor_epoch == move
    was_activated = destination.state in ("ACTIVE", "SEALED", "RETIRED")
    aborted = state.update_copy(source_epoch, aborted_epoch=max(source.aborted_epoch, move))
    if source.pin_epoch == move:
        aborted = aborted.update_copy(source_epoch, pin_epoch=0, minimum_remainder_version=0)
    if source.is_held:
        # NamespaceReconciler: the destination's answer to Discard decides.
        if was_activated:
            yield "Supersede", state.update_copy(source_epoch, state="RETIRED", successor_epoch=move, pin_epoch=0, aborted_epoch=move - 1, is_held=False)
        elif move == max(m for m, s in enumerate(state.source_epochs) if s == source_epoch):
            discarded = aborted.update_copy(move, state="DELETED", writes=(), forwarded=())
            yield "DiscardAndAbort", discarded.update_copy(source_epoch, is_held=False, pin_epoch=0)
        return
    if source.state == "ACTIVE" and not source.pin_epoch and move > source.aborted_epoch:
        yield "Pin", state.update_copy(source_epoch, pin_epoch=move)
    if destination.state == "ABSENT":
        yield "Stage", state.update_copy(move, state="STAGING")
    if not is_sealed and source.state == "ACTIVE":
        yield "Abort", aborted
    if state.open_move_epoch == move:
        if is_sealed and was_activated:
            yield "CommitMove", state._replace(route_epoch=move, open_move_epoch=0)
        elif not is_sealed and source.aborted_epoch >= move:
            yield "AbortMove", state._replace(open_move_epoch=0)
    if is_sealed and source.state == "SEALED" and state.route_epoch >= move:
        yield "Retire", state.update_copy(source_epoch, state="RETIRED", pin_epoch=0, remainder_base=-1)


def generate_losses(state: State) -> Iterator[Transition]:
    if state.lost_epoch >= 0:
        return
    if state.earlier_disk is None:
        for epoch, copy in enumerate(state.copies):
            yield f"keepDisk({epoch})", state._replace(earlier_disk=(epoch, copy))
        return
    epoch, copy = state.earlier_disk
    is_held = epoch in state.source_epochs[1:] and copy.state in ("ABSENT", "ACTIVE", "STAGING")
    surviving = frozenset(entry for entry in state.acknowledged if entry[1] != epoch or entry[0] in copy.writes)
    lost = state.update_copy(epoch, **copy._replace(is_held=is_held)._asdict())
    yield f"loseEntries({epoch})", lost._replace(earlier_disk=None, lost_epoch=epoch, acknowledged=surviving)


def generate_transitions(state: State, design: set[str], limits) -> Iterator[Transition]:
    move_count = len(state.copies) - 1
    if not state.open_move_epoch and move_count < limits.moves:
        yield "BeginMove", state._replace(
            copies=(*state.copies, Copy()),
            source_epochs=(*state.source_epochs, state.route_epoch),
            open_move_epoch=move_count + 1,
        )
    for epoch, copy in enumerate(state.copies):
        if copy.state == "ACTIVE" and not copy.is_held and state.write_count < limits.writes:
            written = state.update_copy(epoch, writes=(*copy.writes, state.write_count))
            yield f"Write({epoch})", written.acknowledge_write(state.write_count, epoch)._replace(write_count=state.write_count + 1)
    for move in range(1, move_count + 1):
        for name, successor in (*generate_move_transitions(state, move), *generate_senders(state, move, design, limits)):
            yield f"{name}({move})", successor
    for command in sorted(state.commands):
        if successor := apply_command(state, command, design):
            yield f"{command[0]}({command[1]})", successor
    if limits.loss:
        yield from generate_losses(state)


def drop_dead_commands(state: State) -> State:
    """Omit the commands that no log can accept again, which keeps the state space small."""
    if state.earlier_disk is not None:
        return state
    live = frozenset(
        command
        for command in state.commands
        if state.copies[command[1]].state in ("ABSENT", "STAGING")
        or (command[0] == "Seal" and state.copies[state.source_epochs[command[1]]].pin_epoch == command[1])
    )
    return state._replace(commands=live)


def find_violation(state: State) -> str | None:
    serving = [copy for copy in state.copies if copy.state == "ACTIVE" and not copy.is_held]
    if len(serving) > 1:
        return "two copies own the resource"
    if any(write not in copy.writes for copy in serving for write, _ in state.acknowledged):
        return "a serving copy lacks a write that a log has acknowledged and not lost"
    for source in state.copies:
        if source.state == "SEALED" and source.successor_epoch != state.lost_epoch:
            destination = state.copies[source.successor_epoch]
            if destination.state == "DELETED":
                return "the successor of a sealed copy was discarded"
            if destination.state == "STAGING" and not destination.is_verified:
                return "the successor of a sealed copy needs a bulk copy"
    return None


def is_quiescent(state: State) -> bool:
    if state.lost_epoch > 0:
        return True  # A destination that loses its own entries may need an operator in every design.
    return not state.open_move_epoch and all(
        copy.state in ("ACTIVE", "DELETED", "RETIRED") and not copy.pin_epoch and not copy.is_held for copy in state.copies
    )


def check_model(design: set[str], limits) -> tuple[int, str | None]:
    """Return the number of states explored and the shortest counterexample, if any."""
    parents: dict[State, tuple[State, str] | None] = {State(): None}
    predecessors: dict[State, list[State]] = {State(): []}
    queue = deque(parents)

    def format_trace(state: State, reason: str) -> str:
        steps = []
        while parent := parents[state]:
            state, step = parent
            steps.append(step)
        return f"{reason}: {' '.join(reversed(steps))}"

    while queue:
        state = queue.popleft()
        if reason := find_violation(state):
            return len(parents), format_trace(state, reason)
        for step, successor in generate_transitions(state, design, limits):
            successor = drop_dead_commands(successor)
            if successor not in parents:
                parents[successor] = (state, step)
                predecessors[successor] = []
                queue.append(successor)
            if not step.startswith("loseEntries"):
                predecessors[successor].append(state)

    recoverable = set(filter(is_quiescent, parents))
    queue = deque(recoverable)
    while queue:
        for predecessor in predecessors[queue.popleft()]:
            if predecessor not in recoverable:
                recoverable.add(predecessor)
                queue.append(predecessor)
    stuck = next((state for state in parents if state not in recoverable), None)
    return len(parents), stuck and format_trace(stuck, "no path to a quiescent state")


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("--loss", action="store_true")
    parser.add_argument("--moves", type=int, default=1)
    parser.add_argument("--writes", type=int, default=3)
    parser.add_argument("designs", nargs="*", default=DESIGNS)
    limits = parser.parse_args()
    for name in limits.designs:
        state_count, counterexample = check_model(DESIGNS[name], limits)
        print(f"{name}: {state_count} states, {counterexample or 'no violation'}", flush=True)


if __name__ == "__main__":
    main()

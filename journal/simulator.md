# The deterministic simulator

## Problem

Some defects need several rare events in one order, such as a rival coordinator that aborts a move and
crashes before its next step. Tests on real processes run few schedules and cannot repeat one.

## Options

| Option | For | Against |
|---|---|---|
| An exhaustive abstract model | Covers every order of a small configuration | It is not the code, and every enabled step is possible in it, so it cannot show a coordinator that never takes one |
| The whole server on a simulated scheduler, network and disk | Also covers Raft and files | Blocking code, RocksDB and JGit would all need replacements. Not built |
| Decisions as pure code, with two thin shells | The production decisions run unchanged | The shells and the storage leader are not covered |

The third was built. `MoveProcedure`, `SweepProcedure` and `DrainScheduler` return steps as data; the
coordinator sends them over RPC, and `dev.mover.faults.simulator` through a seeded event queue. The namespace
and directory state machines, write admission and receipts are production code too. Each replicated group is
one log whose entries are applied after a delay, and a copy's files are its list of changes. Replication,
fsync, reader holds and the gateway's own replay code are left to the tests on real processes. Each seed also runs
[a simulation of one copy's three replicas](replica-repair.md#what-the-simulator-found).

A seed selects the rates of all operations and faults, and runs 20 simulated seconds of them: message loss,
delay and duplication, outages, leader crashes, coordinator crashes and freezes, clock steps, receipt
eviction, corrupt destinations and writes to old copies. Up to three coordinators drive every move at once.
`ResourceModel` checks the invariants after every log entry. Then the faults stop, and every move, drain, pin
and leftover copy must end. Finally every resource is deleted, and every name must be released.

```sh
# bin/test runs seeds 1 to 500.
mvn -pl fault-tests -am test -Dtest=SimulatorTest -Dmover.simulator.seedCount=100000
```

The main class `Simulator` takes `--first-seed` and `--seed-count`; its `--replay SEED` prints every event.

## What it found

The first 100,000 seeds had no safety violation and two moves that never ended, seeds 14440 and 54283. One
coordinator recorded `Abort` at the source and crashed. Its rival still had a pinned source in its view, and
retried `TransferRound` for ever. The wrong guess was that the records returned by commands always refresh a stale
view: `TransferRound` returns only the destination's. A failed round now also reads the source.

After that fix, seeds 1 to 100,000 pass, with 748,078 seals, 197,363 pauses, 333,131 purges and 15.0 million
writes (measured: 197 s on 8 cores of a shared machine).

## The checks can fail

Each shortcut was applied to a temporary copy of the production class, placed first on the class path. The
counts were measured before the fix above, over seeds 1 to 500, the seeds of
`SimulatorTest.keepsEveryInvariantAndConverges`.

| Shortcut | Changed in | Failing seeds | First violation |
|---|---|---|---|
| Activate during the pause without `Seal` | `MovePlanner` | 258 | two copies own the resource |
| `Seal` ignores the version | `CopyTransitions` | 245 | the owning copy lacks a committed write |
| `Pin` ignores the aborted epoch | `CopyTransitions` | 74 | a pin or a leftover copy was not released |
| `Discard` before `Abort` | `MovePlanner` | 16 | the owning copy was deleted |
| A sealed copy serves reads | `Admission` | 317 | a readable copy lacks a committed write |
| `Reclaim` ignores what is on disk | `CopyTransitions` | 277 | a diverged copy was deleted |
| `Purge` ignores the pin | `CopyTransitions` | 9 | a pinned copy was deleted |
| The purge releases the name | `ResourceTransitions` | 374 | the name was released while a copy exists |
| A write's state is checked on admission only | `CopyTransitions` | 162 | a copy that is not ACTIVE accepted a write |
| Receipts do not move | `NamespaceStateMachine` | 104 | a request was applied twice |
| Receipt eviction is ignored | `ReceiptLog` | 103 | a request was applied twice |
| No inspection of the current copy | `SweepPlanner` | 119 | an old copy was deleted while every later copy is corrupt |
| The sweep never writes the closed hint | `SweepPlanner` | 24 | the directory disagrees with a namespace |
| `AbortCreate` without `Discard` | `SweepPlanner` | 63 | the name was released while a copy exists |

The `Seal` shortcut keeps the digest comparison and still fails, since attaching and closing change the
version but not the digest.

The `Purge` shortcut first failed only 2 seeds: the planner never purges a copy that it knows to be pinned,
so the guard matters only for a stale decision. Coordinator freezes, gateways' closed hints and more frequent
closes, added together, raised that to 9.

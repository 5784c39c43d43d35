# The cost of the test suite

`bin/test` took 15 minutes on 32 cores. All figures below were measured on a machine that other jobs kept at a
load average of 60 to 300, unless they name reserved cores.

## Critical path

| Cause | Evidence | Change |
|---|---|---|
| Maven tests a module only after the modules that it depends on, so the fault tests started last | The other modules take 4.7 min | A second Maven process runs the fault tests beside them |
| Classes started in directory order | Eight forks ran 37 of the 38 fault-test classes in 6.4 min. The convergence class started among the last, and ran alone for 3.2 min more | It is split in two, and the longest classes start first |

The result was not timed on an idle machine. With fewer than 8 cores the suite runs one class at a time.

## CPU time

Test nodes started from Maven's class path, which contains directories and so cannot use an ahead-of-time cache. They now
start from the launcher's build.

| CPU seconds | Maven's class path | The launcher's build |
|---|---|---|
| Starting 13 nodes, one run | 35.8 | 20.7 |
| `repo create`, one run | 1.15 | 0.61 |
| `DestinationCrashTest`, four alternating runs | 210, 213, 207, 215 | 179, 185, 186, 173 |

That class's wall time was worse with the cache in the three loaded pairs (185, 140 and 194 s against 90, 128 and 107 s), and
better on 8 reserved cores (98 against 120 s). Four of its 12 cases take about 13 s either way.
`-XX:-AOTReplayTraining` made no clear difference (19.9 s for the start).

## Convergence tests

Their bandwidth limits of 1 and 8 MiB/s set their length: the writers' limit is lowered once per pass of 8 to 16 s. In three
runs on tmpfs the two volume moves took 34 to 38 s and 49 s. The move under 64 KiB pushes took 25 or 90 s, because
the backlog that it starts with depends on how fast the host accepts pushes.

One volume move had once taken almost 5 minutes. That was not reproduced, not even with `move.pauseBudget=20ms`. The code
showed a possible cause: catching up erased the count of reductions before the cutover had succeeded, so each failed pause
repeated all passes. The count is now kept. Only `ConvergenceTest` covers that change.

## Process tests that the simulator replaces

A process test can go only if the simulator runs the same production code on the same schedule. That holds for a crash of the
coordinator, which stores nothing and decides in `MoveProcedure` and `SweepProcedure`. The simulator now records each accepted step
whose reply finds its coordinator crashed, and `SimulatorTest` fails if its 500 seeds stop reaching one of the rows below.
`ConvergenceChecker` then requires every move to end and the directory to agree with the namespaces.

| Removed from `StatelessNodeCrashTest` | Crashes in seeds 1 to 500 | Mutation run against the process test |
|---|---|---|
| `before.Pin`, `before.Stage` (the two steps are concurrent) | 73 after Stage, 64 after Pin | |
| `before.TransferRound` | The same | A: fails |
| `after.Activate`, `after.CommitMove` | 21, 30 | |
| `after.Retire` | 24 | A: fails |
| `after.Discard` | 31 | A: **passes**, since one attempt to discard suffices |
| `after.Inspect`, `after.RecordDeleted` | 189, 97 | |
| `after.Reclaim` | 19 | B: fails |

| Mutation | Failing seeds of 500 | Violation |
|---|---|---|
| A: `MoveProcedure` ignores the record in a rejected Pin, Retire or Discard | 139 | A move did not end |
| B: `SweepProcedure` skips a copy that is DELETED when first read | 482 | The directory disagrees with a namespace |
| C: `Convergence` never limits the writers | **0** | |

Nine of the 19 cases remain: one per phase, since the simulator does not run the coordinator's dispatcher and sweeper,
`after.AppendRemainder`, and `before.Abort`, which no event counts. The 19 took 68 s at load averages of 40 to 80; the 10 removed ones took 31 s of that.

**Wrong guess:** that the seeds reach every step often. They crash 9 times after Pause, 5 after AppendRemainder, 10 after Purge and
never after Resume (4 times in 3,000 seeds), so those cases stay.

| Kept | Reason |
|---|---|
| The convergence tests | Mutation C: the simulator has no bandwidth, so no writer outruns a copy |
| Crashes of storage and directory leaders | They test Raft's redo and the real files, which the simulator replaces by models |
| Crashes of the gateway, `DelayedRequestTest` | The simulator runs `ReplayProcedure`, but not the NBD session or the HTTP handlers |
| `ConcurrentSweepTest`, `MoveInterleavingTest` | Not examined by mutation. The seeds freeze sweepers and replay writes, so some cases may be redundant |

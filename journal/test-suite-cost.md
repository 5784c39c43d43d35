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

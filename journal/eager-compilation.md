# Compiling the code of moves before the first drain

## Problem

At full size each of 177 destination JVMs receives about 630 moves and 200 MiB, so it runs most of that code a few hundred times, and for the first time.
In one run (`1167ec42`, 77 s), a destination's host used 83 s of CPU time more than without the drain, of which the compilers took 28. Warm JVMs would need about 10 (calculated from the costs per move and per byte).
The profile had no peak: no method had a tenth of the samples, and the interpreter had 14%.

## Options

Each row is one run on a busy shared host, with 2,000 moves to three namespaces that had different JVM options. Figures are measured CPU seconds of a namespace's three members during the drain, with its clients' share.
Only figures of one row are comparable. The drain gives a faster namespace more moves.

| Option | With it: program + compilers (moves) | Without | Decision |
|---|---|---|---|
| The JVM's default threshold for the optimizing compiler | 90 + 24 (626) | 84 + 37 (720) | Rejected: it gains little for each move, and slows a namespace with few requests for minutes |
| The first tier after 30 calls, and that default | 46 + 15 (765) | 37 + 20 (699) | Rejected |
| A start-up cache that was trained on a destination's drain | 82 + 32 (705) | 78 + 33 (785) | No gain: a trained method is still compiled on its first calls |
| **That cache, `-XX:+AOTCompileEagerly`, and its classes initialized at the start** | 26 + 6 (902) | 30 + 17 (733) | Chosen |
| The same, trained in one JVM with all roles | 30 + 7 (790), 28 + 8 (805) | 30 + 19 (428) | As built |

The JVM compiles a trained method once the classes that its code depends on are initialized. So `TrainedClasses` initializes those of the node's role, which the training has listed.

The optimizing compiler's threads also run at nice 10 with a short time slice. A lower priority would let a safepoint wait for them. That change was not measured by itself.

## Cost

The training takes 60–85 s and 250 s of CPU time on 32 cores, and took 190 s on a slow host with 3. So it is a step of the installation, and no other command waits for it.
Each start of a storage node then compiles 19,000 methods in about 21 s of CPU time, of which 15 are at the low priority.

## What failed

| Attempt | Result | Change |
|---|---|---|
| Low thresholds in the training, to include code that runs once for a batch | The first-tier compiler took 30 s for each node. It scans its whole queue for each method | The usual thresholds, a higher one for the second tier, and one class every 3 ms: 6 s |
| All classes before the node's threads, to exclude a deadlock of two initializers | The node listened about a second later | They follow after 5 s. The threads of a first drain would race for the same classes anyway |
| Every class of the JDK that the training had initialized | `sun.reflect.misc.Trampoline` fails in the boot loader, and no node started | It is excluded. So are RocksDB's classes, which need their library |

**Wrong guess:** that the stored profiles alone would save the compilation. JDK 25 stores no code.

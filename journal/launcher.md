# Building and starting the command line

## Problem

`bin/mover` must rebuild changed sources while nodes run from the previous build, and a command should start in
under 300 ms. All figures were measured on a shared 32-core host with a load average of 15 to 35, so CPU time is
more reliable than wall time.

## Builds

A JVM reads its jars lazily, so overwriting one breaks a running node at an arbitrary later time. Each build therefore
gets an immutable directory named by a hash of the sources' content. Modification times would be cheaper, but a
checkout or a copy changes them, and a commit id needs `.git` and misses uncommitted edits. Hashing takes 37 ms, so the hash is reused
while every path, inode, size and change time is the same, which takes 11 ms to check.

## Start-up

The build runs a small cluster and the common commands in one JVM to train JDK 25's ahead-of-time cache. The guess
that this alone would meet the target was wrong. The table times the JVM for `repo list` against a stopped cluster,
three runs each.

| Variant | Wall, s | User CPU, s |
|---|---|---|
| Cache | 0.94–1.58 | 2.10–2.48 |
| + JGit's jar signature removed | 0.78–0.82 | 1.62–1.73 |
| + no replay of the training run's compilations | 0.66–0.70 | 1.22–1.32 |
| + first-tier compiler only (chosen) | 0.53–0.58 | 0.75–0.83 |
| The same with `-XX:-AOTClassLinking` | 0.65–0.69 | 0.85–0.93 |

- The class-load log showed RSA and certificate classes before any command ran: the JVM was verifying JGit's signed jar.
- Nodes, imports and benchmarks keep the optimizing compiler and the replay.
- Disabling class linking loads 2,500 classes instead of 7,400 and was expected to win. It lost.

Picocli's classes were still loaded from its jar, because the JVM caches no class file older than Java 6. A second
series timed `repo list` against a stub server: medians of seven alternating runs, at a load average of 95 to 175, which
about doubles every figure. Compare only within a row.

| Change | Wall before, s | Wall after, s | Chosen |
|---|---|---|---|
| A classic CDS archive instead of the cache | 1.14 | 1.12 | No |
| A cache trained on this command alone | 1.14 | 1.23 | No |
| Picocli rewritten with stack maps (`JarPreparer`) | 1.10 | 0.79 | Yes |
| No search for Groovy closures | 0.79 | 0.83 | No |
| Native reflection accessors instead of method handles | 0.78 | 0.62 | Yes |
| One uncompressed jar instead of 39 | 0.62 | 0.64 | No |
| The whole launcher, with both choices and Jackson initialized in parallel | 0.93 | 0.68 | |

A third series timed `repo show` against a running cluster on 8 reserved cores of the loaded host (medians of seven). It
reversed the second row above, which noise had hidden: `java -version` took 50 ms without the cache and 201 ms through the
launcher with it, because the JVM loads all 7,500 cached classes first.

| Variant, without the launcher script | Wall, ms | User CPU, ms | Chosen |
|---|---|---|---|
| The nodes' cache (first and last run) | 450, 458 | 621, 666 | |
| A cache trained on the client alone | 335 | 518 | Yes |
| + no relocation of the archive (the base of the rows below) | 369 | 557 | No |
| Serial collector | 363 | 543 | No |
| Transparent huge pages | 331 | 555 | No |
| Interpreter only | 675 | 661 | No |
| One compiler thread | 337 | 422 | Yes |

Through the launcher, the two choices took `repo show` from 419–459 ms to 315–332 ms. Training an import and disabling the
replay for it took an import of one commit from 1,102 to 858 ms. Loading the command providers on another thread gave
323–329 ms against 310–364 ms, which is within the noise.

A fourth series timed two commands from an unpacked archive against a running cluster, on 8 cores of the loaded host (medians of 11
alternating runs). Each row includes those above it.

| Change | `cluster status`, ms | `repo list`, ms |
|---|---|---|
| None | 536 | 300 |
| The training run records its nodes as running; it had never probed one | 417 | |
| Deserializers, annotation proxies and cryptography are initialized in parallel with picocli | 354 | 282 |
| No search for Groovy closures, which showed no gain in the second series | | 263 |

A fifth series used the same method with 21 runs, at a load average of 50 to 125. It ran twice, the first time without the middle row.

| Change | `cluster status`, ms | `repo list`, ms |
|---|---|---|
| None | 365, 398 | 299, 313 |
| Logging gets its own thread; settings and the status serializer are preloaded | 393 | 344 |
| Only the named subcommand of a group is registered | 333, 350 | 312, 319 |

Preloading alone gained nothing, probably because picocli's model took longer than any preloading thread. It is removed (commit e076ce5 has it);
the last row was timed with it. `repo list` did not change beyond the noise.

What remains is spread out: 90 ms until `main`, then picocli's model and 115 generated method handle classes in `cluster status`. Untried: a
native image.

## Process identity and ports

A pid alone can be reused, and a wall-clock start time is unreliable when tests step clocks. The launcher records the
pid, the boot id and the start tick from procfs. A zombie counts as running until its last thread has exited, because
its locks and sockets are open until then.

Binding port 0 would give an ephemeral port that any outgoing connection may take while the node is stopped. Ports
therefore come from below that range, and a link per port reserves them against other clusters.

## Heaps of many local nodes

Sixty namespaces ran a 125 GiB host out of memory: each of the 180 storage nodes had `-Xms1g -Xmx3g`, whatever their number.

The first fix divided half of the host's memory by the node count, which gives 355 MiB. It was wrong. With that limit, importing
36,500 resources into one namespace failed in three runs of three; in the two whose logs were kept, two members exited with
`OutOfMemoryError`. A class histogram showed 224 to 232 MB of byte arrays. Their owners were [traced only later](bugs/concurrent-pushes-exhaust-heap.md), but the log's bounds (96 MiB of
proposals and 32 MiB of cached entries) do not shrink with the heap.

The limit therefore stops at 1 GiB. Below that share the heaps start at 64 MiB and without huge pages, so that only busy nodes
grow. With those options the same import passed in 47 s on 8 cores (one run). The run with sixty namespaces has not been repeated.

# Heap and compiler flags of the nodes

## Problem

In an overloaded cluster, the kernel's page allocation (`post_alloc_hook`) was the largest single cost: 12% of the gateway's
samples, 11% of the storage nodes' and 26% of the load generator's. In a virtual machine, the first access to a page also
faults in the host. G1 started with 64 MiB and resized its young generation with the load, so every backlog touched new pages.

Page faults also lengthen collections, which copy unflushed packs to new regions. The first young pauses of a follower took
50–760 ms, and those that reused regions 7–14 ms.

## Options

Single runs on busy hosts. "Side by side" means one namespace and one gateway per variant in one cluster.

| Option | Measurement | Decision |
|---|---|---|
| Young generation fixed at 128 MiB, huge pages | Ended a collapse at 1,000 pushes/s on 8 cores; page allocation fell to 4% of the storage samples. No difference in CPU on a dedicated machine at 4,000 pushes/s (3.02 ms per push without, 3.09 and 3.36 with) | Chosen |
| Young generation of 32 MiB, promotion after one collection | Side by side: the leader paused for 2.7 s in all, against 1.0 s | Rejected |
| 64 MiB, promotion after one collection | A leader's mean pause at 8,000 pushes/s was still 18–21 ms | Rejected |
| The same with a pre-touched heap | Followers' longest pauses fell from 56–150 to 26–66 ms; push p99 117 against 119 ms | Rejected: the whole heap stays resident |
| 8 collector threads instead of 4 | Side by side: the same pauses | Rejected |
| No expansion by G1's pause-time ratio | Continuous marking cycles | Rejected |
| ZGC | Side by side at 1,200 pushes/s: the same CPU, almost no pauses. At 8,000/s with 1 GiB heaps: 16.3 against 12.0 cores in storage, p99 3,179 against 110 ms | Rejected |
| Parallel collector | 2.73 against 2.98 ms per push, but p99 122 against 44 ms | Rejected |
| First-tier compiler only | 3.53 against 3.09–3.36 ms per push | Rejected |
| The JVM's default inlining limits | Side by side: the same CPU in request threads, and 4–5 times as much in the compiler after 20 s | Rejected |
| No replay of the start-up cache's profiles | 2.67 against 2.98 ms per push in consecutive runs, but no difference side by side | Rejected |
| Earlier compilation of the JDK's SHA methods | A follower spent 55% of its samples in Java SHA-1 during its first checkpoint. Hashing 250 MB in a fresh JVM: 0.58 against 1.36 s of CPU | Chosen |
| Generator with 4 carrier threads | 2.6 against 3.0 cores; 2.4 with `jdk.pollerMode=2` too | Rejected: 8,000 pushes/s need nearly all four |

**Mistake:** the first ZGC run also pre-touched the generator's growing heap. The generator paused for up to 3.9 s, probably to touch
each expansion, and the run had to be repeated.

## What a pause consists of

The phase logs (`-Xlog:gc+phases=debug`) of one namespace at 2,000 pushes/s, on 8 cores of a busy host, showed three kinds:

| Pause | Evidence | Cause |
|---|---|---|
| 100–180 ms | Object copy, with 0.03 s of user and 0.1–0.2 s of system time | First access to the regions that objects are promoted to: about 4 ms per MiB |
| 15–40 ms | The CPU time of a short pause, with one phase much longer | Presumably a collector thread that waits for a core |
| 7–9 ms (leader), 16–20 ms (follower) | On the leader, 2–3 ms each of card scanning and object copy, and under 1 ms for 500 thread stacks | Unflushed packs, receipts and log handles. A follower allocates less, so more of its young generation survives |

Single consecutive runs in that setting; each row includes those above it.

| Change | Total pause: leader; followers, ms | Push p99, ms |
|---|---|---|
| None | 1,248; 896, 1,161 | 91 |
| Less allocation, `-Xms1g`, `HeapPrefaulter` (not run separately) | 683; 406, 526 | 62 |
| Promotion at the first collection | 659; 323, 412 | 91 |
| Young generation of 64 MiB, with 128-byte cards (which were not kept) | 778; 497, 590, in twice as many pauses | 34 |

- **Allocation.** JGit's `ObjectIdOwnerMap` takes 12 KB when empty, `parseDelimitedFrom` 4 KB, and a side-band stream 64 KB. The spool
  copied a pack three times, and so did each replica. Computed from the number of collections, a leader now allocates 28% less.
- **`-Xms1g`.** G1 puts the young generation at the top of the committed heap, so each expansion moved it to new pages. The price is that
  up to 45% of that heap fills with garbage before the first marking cycle. An idle storage node has an RSS of 200 MiB.
- **`HeapPrefaulter`** populates up to 96 MiB above the old generation in the background. System time in pauses fell to 0–0.01 s,
  except in the first collection under load, which still takes 30–100 ms.
- **Not built:** packs outside the heap, which need reference counts and risk a use after free; and shared humongous chunks, of which one
  slow clone could retain hundreds.

`MemoryPacks` then got an index without references, so a pack of three objects retains 6 Java objects instead of 16. It was not
measured alone. **Mistake:** its first version returned the first slot whose pack had the object. After a hash collision that could be a
later pack than the first, on which `PackWriter` relies. Its test failed for some random multipliers, and the lookup now takes the lowest.

## Result

`bin/mover bench push --push-rate 8000`, three alternating pairs on a dedicated 32-vCPU machine. The first run of `47d4409` was the
machine's first use of its memory; `2786901` had no such run. The load generator changed too.

| | `47d4409` | `2786901` |
|---|---|---|
| Push p50, ms | 10.1, 8.5, 8.1 | 6.6, 7.1, 7.7 |
| Push p99, ms | 55.0, 32.0, 32.9 | 24.9, 32.0, 30.9 |
| Push p99.9, ms | 88, 64, 58 | 63, 129, 49 |
| Median pause of each leader; follower, ms | 8–14; 12–62 | 5–7; 5–9 |
| Longest young pause, ms | 140, 30, 29 | 23, 22, 25 |
| Server CPU per push, ms | 2.02, 1.89, 1.89 | 1.78, 1.85, 1.91 |
| Load generator, cores | 4.1, 4.1, 4.1 | 3.4, 3.4, 3.5 |

**Wrong guess:** that ordinary pauses set the p99. Once the host has backed the memory, halving them changes it by 1–2 ms, and the old
build meets the target too. The earlier 70 ms was probably page faults or a contended host.

A comparison of drains with TLS gave no result: its 70 s timeout ended every run during the read-back, and the host withheld 185–850 s of
vCPU time per run. From the drain request to the read-back, the old build took 14, 22 and 19 s, and the new one 23 s, 13 s and, in the
most contended run, until the timeout. **The effect of these flags on a drain is therefore unmeasured.**

## Compiler flags and threads

One namespace at 1,000 pushes/s with their reads, on 8 cores, in seconds 18–28. Single runs, in cores.

| Variant | Raft receive and flush threads | Gateway | Generator |
|---|---|---|---|
| Defaults | 0.76 | 0.72 | 0.78 |
| No replay of the start-up cache's profiles | 0.63 | 0.75 | 0.90 |
| And fourth-tier thresholds at 30% | Not comparable: a checkpoint ran | 0.69 | 0.79 |
| And twice the inlining limits | 0.58 | 0.73 | 0.84 |
| Nodes with the first tier only; generator on virtual threads | 0.83 | 0.99 | 1.04 |

The storage nodes' total differed by 7% between the first and fourth rows, which single runs cannot resolve. The generator now uses platform
threads up to 128 outstanding operations per loop, which halves its context switches. Two carriers with `jdk.pollerMode=2` cost the
same, but limit its rate.

With TLS a gateway had one selector per core, so none had enough requests to batch. Handshakes now run on a pool. In one side-by-side
pair, both backlogged, the selectors went from 0.88 cores and 4,000 switches/s to 0.62 and 1,600 with that pool, but the gateway's total
only from 1.54 to 1.47 cores.

## `HeapPrefaulter` against `-XX:+AlwaysPreTouch`

The JVM's option would save a class that parses a diagnostic command. It touches every committed page, at the start and at each
expansion, so it was tried with two initial heaps.

`bench push` at 1,000 pushes/s for 30 s, with two namespaces and one gateway; three alternating runs each, measured on the shared 32-core
machine at load averages of 40 to 198. That makes latencies useless, so the tables give the system time inside pauses, which is what the
class was written for. Pauses are those of the six storage nodes, and RSS is the median of their peaks.

| Pushes of 1.5 KiB; no heap grows | System time in pauses, s | Longest young pause, ms | RSS, MiB | Cluster start, s |
|---|---|---|---|---|
| Neither, `-Xms1g` | 3.21, 2.29, 1.13 | 106, 80, 108 | 338–352 | 5.4, 7.6, 7.0 |
| `HeapPrefaulter`, `-Xms1g` | 0.81, 0.45, 0.31 | 69, 56, 84 | 432–450 | 5.4, 5.6, 6.9 |
| `AlwaysPreTouch`, `-Xms1g` | 0.16, 0.22, 0.23 | 36, 31, 40 | 1,166–1,168 | 8.4, 5.8, 7.3 |
| `AlwaysPreTouch`, 256 MiB | 0.09, 0.08, 0.08 | 43, 41, 40 | 385–391 | 6.9, 6.2, 5.9 |

**Wrong guess:** that the last row settles it. Its heaps hardly had to expand. With larger pushes they grow past 800 MiB, and G1 touches
each expansion inside a pause:

| Pushes of 32 KiB | System time in pauses, s | Longest young pause, ms | RSS, MiB | Load average at the start |
|---|---|---|---|---|
| `HeapPrefaulter`, `-Xms1g` | 1.19, 1.42, 1.15 | 76, 305, 183 | 855–892 | 40, 112, 190 |
| `AlwaysPreTouch`, 256 MiB | 4.18, 10.45, 11.78 | 471, 736, 531 | 770–830 | 67, 168, 198 |

**`HeapPrefaulter` stays.** With a small initial heap the option lengthens pauses while a node's load rises. With 1 GiB it has the shorter
pauses, but a storage node holds 1.1 GiB from its start instead of 200 MiB, which is 10 GiB for the default local cluster. The start times
do not differ by more than the noise. On a dedicated host, `-XX:+AlwaysPreTouch` with `-Xms` equal to `-Xmx` should beat both; that was not run.

## Expansion on busy processors

`node run` later got `-XX:+AlwaysPreTouch`. In a full-size drain, all three recorded destination JVMs and the busy coordinator then paused for 0.5–4.7 s, almost all of it system time.
Each such pause expanded the heap, by 134–890 MiB, although at most a quarter of it was in use. On three saturated cores, ordinary pauses take 50–130 ms instead of 10, and G1 answers a high ratio of pause time with more heap.

`-XX:G1ExpandByPercentOfAvailable=1` bounds that step. With a program that only allocates, a heap of 750 MiB grew by 1,030 and 928 MiB without it, and by 14–68 MiB at a time with it.
The value 0 would stop such growth, which caused continuous marking above. [The drain's runs](drain-cases.md) have the effect.

## What remains

The servers' CPU time per push is unchanged. About a third of the storage nodes' time is per commit, a tenth per read index round, and a
tenth pack validation; no other part exceeds 8%. A minimum interval between commits remains untried.

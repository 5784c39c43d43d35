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

## What remains

At 8,000 pushes/s a leader is paused for 5–10% of the time, in pauses of 15–25 ms on a busy host. Storage allocates about 100 KB per
push over its three replicas, spread over a dozen copies and buffers, none above 7%.

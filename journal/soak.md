# Growth under repeated drains

## Problem

Deferred work is no gain if it accumulates. `bench soak` ran three times on 464 small resources in three namespaces at 100
pushes/s. The files were in memory and the host was overloaded, so its latencies mean nothing.

| Run | Drains; moves | Peak RSS of a storage node, second and last tenth | Heap limit |
|---|---|---|---|
| 10 minutes | 301; 91,958 | 935, 1,211 MiB | 1 GiB |
| 10 minutes, later code | 162; 48,843 | 884, 1,493 MiB | 1 GiB |
| 5 minutes, later still | 138; 42,017 | 953, 2,342 MiB | 3 GiB |

No run had a client error or a lost write. Log size, unflushed replicas and trash showed no trend.

## Where the memory goes

The first guess for the last run was a native leak, and was wrong: the heap limit had been raised. In a repetition with native
memory tracking, G1 had committed 2,034 MiB of the 2,657 MiB on the largest node. One node's live heap was 82, 125 and 186 MB after about
43, 81 and 120 drains, and a heap dump attributed 142 MiB of it to `BlockCache`, which has a fixed number of slots. The coordinator's
live heap stayed at 31–34 MB.

One thing grows without a bound: a storage node keeps a tombstone in memory for every copy that has left it (12,059 records
after those 120 drains).

## Thirty minutes

`bin/mover bench soak --workload bench/workloads/soak.json --duration 30m --push-rate RATE` at `2294d2f`, each run once on its own
virtual machine (8 cores, 32 GiB). Drains without a break saturate that host, so only the trend of the latencies has meaning.

**With a storage heap limit of 3 GiB, the run failed.** At 150 pushes/s, the 12 storage nodes had 1.6 to 2.9 GiB resident after 17 minutes,
and the kernel killed one after 21. A second run, at 300 pushes/s, was stopped after 7 minutes: one node had committed 2,026 MiB of
heap for 185 MiB of live objects. The local launcher now derives the limit from the host's memory.

With `MOVER_NODE_JAVA_OPTIONS=-XX:MaxHeapSize=1g`, which limits every role, neither run had a client error or a failed operation.
Triples are the second, sixth and last tenth of the run.

| | 150 pushes/s | 300 pushes/s |
|---|---|---|
| Drains; moves | 106; 153,406 | 80; 113,993 |
| Writes lost | 0 of 310,985 | 0 of 584,557 |
| Push p50, ms | 49, 44, 47 | 95, 67, 116 |
| Push p99, ms | 704, 818, 757 | 2,075, 1,318, 3,248 |
| Median drain time in each fifth of the drains, s | 10.9, 10.8, 10.8, 9.7, 11.3 | 13.2, 14.0, 11.8, 16.5, 27.4 |
| Peak RSS of a storage node, MiB | 1,267, 1,467, 1,516 | 1,140, 1,537, 1,497 |
| Peak RSS of a directory node, MiB | 358, 391, 416 | 289, 320, 339 |
| Peak log of a storage node, MiB | 61, 65, 71 | 115, 127, 121 |
| Peak unflushed replicas | 793, 858, 909 | 1,141, 1,188, 1,287 |
| Peak file descriptors | 1,309, 1,808, 1,907 | 1,423, 1,760, 1,351 |
| Live heap of two storage nodes at the end, MB | 148, 115 | 131, 151 |

At 300 pushes/s the drain time doubled and the latency rose in the last third, while the CPU per push stayed at 19 to 21 ms. The cause was
not profiled. One guess is the data: the pushes added over 10 GiB, which every cycle of drains copies, and the page cache was full by then.

## With pacing

Two runs at 150 pushes/s with the default options, one after the other on one virtual machine (8 cores, 32 GiB). Neither had a client
error or a failed operation. Triples are as above. The machine differs from that of `2294d2f`, so the levels are not comparable.

| | `b2e95a5`, 30 minutes | `9102a9b`, 20 minutes |
|---|---|---|
| `storage.logSyncTarget`, `drain.commitLatencyTarget` | 2 ms, 30 ms | 10 ms, 50 ms |
| Drains; moves | 120; 174,018 | 77; 111,160 |
| Writes lost | 0 of 311,931 | 0 of 220,241 |
| Push p50, ms | 27, 28, 33 | 26, 35, 45 |
| Push p99, ms | 435, 463, 658 | 369, 717, 858 |
| Median drain time in each fifth of the drains, s | 8.5, 8.3, 8.5, 9.0, 10.1 | 7.6, 7.7, 8.8, 12.9, 11.9 |
| Peak RSS of a storage node, MiB | 1,431, 1,460, 1,483 | 1,405, 1,441, 1,461 |
| Peak RSS of a directory node, MiB | 335, 390, 437 | 267, 308, 334 |
| Peak log of a storage node, MiB | 69, 64, 68 | 102, 62, 56 |
| Peak unflushed replicas | 768, 807, 881 | 653, 799, 903 |
| Peak file descriptors | 1,240, 1,509, 1,737 | 1,304, 1,486, 1,594 |

The second run slowed earlier and more, at nearly constant CPU time per push (33 to 37 ms). One run of each cannot tell the commit from
the machine: dozens of other virtual machines, which may have shared its host, ran during its second half. 300 pushes/s was not repeated.

## What is kept for each past move

**Tombstones.** 200,000 synthetic tombstones of repositories, loaded into `NamespaceStateMachine`, took 618 bytes of heap and 116
bytes of checkpoint each. A node would need 1.7 million departures, 48 full drains of 36,500 resources, to spend 1 GiB (extrapolated).

| Option | Verdict |
|---|---|
| Keep only the highest epoch of a resource | Not built. It helps only when a resource returns to the same namespace, as in this benchmark, and `isSealedFor` and `isAbortedFor` would no longer stay true for a delayed coordinator |
| Expire tombstones after a time | Unsafe. A delayed `Create` would make a second ACTIVE copy |
| Keep them | Chosen. They end with the namespace |

**The directory's memory.** Its live heap does not grow. In a soak of 404 resources, `jcmd GC.class_histogram` ran on each member once
a minute. The host was starved of CPU, and the run had 13 client errors, one failed operation and no lost write.

| Moves | Live heap of the three members, MB | RSS, MiB |
|---|---|---|
| Under 200 | 11.0, 12.8, 11.4 | 165, 184, 172 |
| About 12,000 | 11.1, 13.1, 11.1 | 231, 258, 281 |

The growth is therefore outside the live heap. It was not attributed further. The history of moves is in RocksDB, whose block cache
fills gradually up to 256 MiB, beside write buffers of 32 MiB.

## Without growth of the data

`bench soak --workload soak --duration 150s --push-rate 10` at `9102a9b`, in memory on 32 cores, made 54,254 moves. Apart from the first, the early drains took
3.8–6.1 s and the last five 2.8–3.6 s, so the history of that many moves did not slow them. At 150 pushes/s, 30 minutes add about 1.9 GB per
replica (computed) to a population of about 0.3 GB, which is the likelier cause. Not excluded: a namespace's listing still iterates over its tombstones.

## Profiles of an early and a late minute

`bench soak --workload soak --duration 12m --push-rate 300` ran on 14 cores and the real disk, with builds and tests beside it at idle
priority. Every node was profiled for a minute at about 3 and 10 minutes, and the replicas' files were counted after each profile.

No frame of a listing was among the 70 largest of the storage nodes, and the directory's CPU time did not grow, so **the tombstones were a wrong
guess**. The frames that grew were restores and unlinks, for two reasons:

- A move carried 157 KiB in the first tenth and 595 KiB in the last.
- **Each move added a pack.** The snapshot sent the unflushed objects as a pack of their own. Only a flush merges small packs, and a repository that
  moved again before the next checkpoint was never flushed. This was deferred work, bounded only by the merge above 8 packs.

The snapshot now merges the smallest packs, up to 448 KiB, into that pack. It verifies them first, since a merge computes new checksums.
One run of each build; the second also has the smaller block cache described below.

| | One more pack per move | Merged |
|---|---|---|
| Packs per replica, early; late | 2.9; 4.8 | 1.1; 1.5 |
| Moves in 12 minutes | 63,706 | 83,514 |
| Moves/s in each tenth | 65, 98, 90, 107, 78, 96, 87, 84, 82, 76 | 79, 105, 123, 136, 126, 125, 123, 120, 118, 96 |
| Push p50 in each tenth, ms | 63, 36, 36, 30, 37, 32, 36, 33, 37, 39 | 37, 31, 25, 25, 25, 27, 27, 27, 31, 33 |

An unrelated directory walk disturbed the first run in its sixth to ninth tenths.

**It did not measurably shorten the standard drain**, whose repositories start with one pack. With the heap flags below, three alternating pairs on a
dedicated machine gave 47.6, 59.5 and 61.3 s at `f8c60ba`, and 56.8, 66.1 and 52.7 s with the changes. All six were valid.

## Memory

**Storage nodes.** In both runs above, with a heap limit of 3 GiB, the peak RSS rose from 1.9 to 3.6 GiB for about 230 MiB of live objects.
The collector's log showed expansions for the pause time ratio, which cannot help a young generation of fixed size. Local nodes now
have `GCTimeRatio=1`, and `MinHeapFreeRatio=15` against expansions after marking; the two were not measured separately. In a run of 7 minutes
and 109,425 moves, in memory and at 60 pushes/s, the RSS was then 1,448 MiB in the third tenth and 1,591 MiB in the last.

**Directory nodes.** Native memory tracking showed 1 MiB of growth in the JVM while the RSS rose by 23 MiB, so the growth is in RocksDB or the
allocator. Its block cache was cut from 256 to 32 MiB. The peak RSS still rose from 287 to 328 MiB between the second and the last tenth of that run.

## Thirty minutes at `41f4429`

[The manual](one-host-runs.md#thirty-minutes-of-drains) has the run. It made fewer moves than that of `b2e95a5` (114,982 against 174,018), at higher
latencies. It ran on another virtual machine, and one run of each cannot tell the commit from the machine.

**Wrong guess:** that a smaller block cache would flatten the directory's RSS within that run. It rose by 2.6 MiB a minute, which looked like a leak.
A trace of every `malloc` and `free` for 20 s found none: what remained allocated was the write buffer, 0.5 MiB of cached blocks and the compiler's arenas.
At that rate the cache needs some hundred thousand moves to fill. In a run of 644,274 moves, one member had:

| Drains of about 1,470 moves | 47 | 142 | 213 | 319 | 424 |
|---|---|---|---|---|---|
| RSS, MiB | 307 | 368 | 390 | 402 | 405 |
| Allocated by `malloc`, MiB; the write buffer adds up to 20 more at other times | 59 | 81 | 83 | 83 | 84 |
| Free in `malloc`'s arenas, MiB | 52 | 62 | 73 | 77 | 78 |

The other two members were smaller, 365 and 381 MiB, and still grew by 1.5–2 MiB a minute at constant `malloc` use; that growth was not attributed.

# The scheduler's queue for processors

## Problem

Beside a drain of forty repositories of 500,000 refs (`bench isolation --load REF_DRAIN`), a neighbour's p99 was
269–746 ms for pushes and 249–522 ms for 4 KiB writes, against a target of 250. Two guesses had failed:
[garbage collection and the disk](memory-budget.md#what-memory-does-not-isolate).

One run at `a2f7b61` (504 and 345 ms, load average 66) recorded each slow request, JFR in every storage node and the
gateway, and a separate process that timed its own syncs and sleeps.

| Suspect | Evidence |
|---|---|
| Collections and safepoints | The longest took 71 ms, and the three examined stalls had none above 33 ms |
| The disk | The separate process's longest sync took 86 ms, outside those stalls |
| The apply thread, or refs loading on it | It was idle during the stalls. Refs load on worker threads |
| Memory reservations | No wait for one in those stalls |
| **The kernel's run queue** | Reads of a few KiB from the page cache took 20–50 ms, as did monitors whose holder only computes. A commit was a chain of such delays, 80–265 ms in all, and a request waited for two commits |

Each of the six storage nodes ran up to forty loops over all refs at once: opening and serving on the source, and
receiving, writing, verifying and peeling on the destination. The scheduler metered their bytes, but not their CPU time.
A fourth stall, of 360 ms, had no event in any node, and coincided with the dump of the recordings.

## Options

| Option | Assessment |
|---|---|
| Extend `ProcessorPermit`, a semaphore of half the processors | Six nodes on one host would still run 96 threads on 32 cores. A holder that blocks needs a timeout. Not built |
| A low kernel priority for such threads | An unprivileged thread cannot raise it again, and it would hold monitors and delay safepoints. Not built |
| **A third `PacedQueue`, whose cost is CPU time** | A loop is charged after each slice, and holds nothing. The rate follows the slices' own time in the run queue, so nodes on one host adapt to each other. It replaces `ProcessorPermit` |

## Measurements

All on a host of 32 cores that other work kept busy. **No run had an idle host**, so only neighbouring rows are
comparable. These four drains ran consecutively in one cluster, which was then stopped for lack of disk space. Only the
first had to open the repositories.

| Processor queue | Synced by the MiB | Load average | Drain and listing | Neighbour's push p50, p99 | Write p50, p99 |
|---|---|---|---|---|---|
| On | `packed-refs` | 120 | 33 s | 26, 199 ms | 22, 201 ms |
| Off | `packed-refs` | 132 | 35 s | 83, 529 ms | 82, 462 ms |
| On | Nothing | 144 | 44 s | 44, 598 ms | 45, 650 ms |
| Off | `packed-refs` and the spool | 193 | 53 s | 66, 443 ms | 63, 515 ms |

Single drains with the queue:

| Load average | Push p99, write p99 | What the slow requests coincided with |
|---|---|---|
| 150, on tmpfs | 9,110, 6,955 ms | 13 s in which the whole host spent 30 cores in the kernel. Presumably memory compaction, which the 18 GB on tmpfs provoked |
| 79 | 377, 345 ms | Mostly seconds with at most two idle cores. The slowest push, 610 ms, spanned the neighbour's own cutover to a namespace that had served no push yet |
| 146, final code | 578, 585 ms | All but one second of them had at most two idle cores. The separate process's syncs took 50–231 ms in most |
| 97, final code | 763, 705 ms | At most two idle cores: the first 4 s, in which the repositories opened; 4 s of 0.9–1.4 GB/s of writes; and 2 s of the listing |

**The target is not shown to be met.** The bottleneck is still the run queue, which other processes kept full: before the second of these
drains, the host had only 2–8 idle cores. The queue cannot go below an eighth of the processors for each node.
[Later work](neighbour-latency.md) found further causes, the disk among them.

The other loads with the final code, in the run of the last row. [Earlier figures](memory-budget.md#measurements) are from an idle host.

| Load | Load average | Time | Neighbour's push p99, write p99 |
|---|---|---|---|
| None | 89 | | 19, 42 ms |
| 200 clones | 102 | 21 s | 52, 39 ms |
| A push beside 100 stalled clones | 106 | 16 s | 129, 121 ms |
| A blob of 4 GiB | 113 | 80 s | 106, 104 ms |
| 32 pushes of 200,000 refs | 111 | 38 s | **357, 314 ms** |
| 80 listings of 500,000 refs | 106 | 19 s | 100, 86 ms |

At a load average of 29–38 and before opening had its own slices, the clones took 14 s (35, 33 ms) and the 32 pushes gave 270 and 234 ms.
At 64, those pushes gave 890 and 769 ms, around one sync of 548 ms in the separate process.
The six reproductions of [the memory budget](memory-budget.md) passed again, at load averages of 45–200.

**Cost.** A push to a repository that is being opened waits longer on a saturated host: up to 8–12 s with the queue, against 2.7 s
without (at other load averages). Each grant needs a wake-up, which there took about as long as a slice, so a node got 1.5 cores instead of its minimum of 4.
Opening therefore goes first, in slices of 50 ms, and the slowest such push then took 2.8 s. That may cost the neighbour: the first
100 ms of each opening are not delayed, and the last drain stalled most while forty opened.

## Other limiters

| Limiter | Decision |
|---|---|
| `IncrementalSync` on the spool of ref pages | Deleted. It forced 50 MB of an unlinked file to disk for each replica |
| `IncrementalSync` on `packed-refs`, and its twin in `BulkPayloads` | One stream. The third row above was worse without it, but one noisy run proves little |
| `OPTIONAL_FLUSHES`, a pool of one thread | Deleted. The periodic flush task queues these flushes with the scheduler, up to a second later |
| `PayloadReplicator`'s eight catch-up fetches | Kept, unmeasured. It is a window that keeps the fetches in log order. As a reservation in `transfer_buffers`, the log would wait for the moves that hold that pool |

Loops that decide or apply a large push are not metered: the `work` pool bounds them, and the log may be waiting.

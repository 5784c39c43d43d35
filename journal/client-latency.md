# Clients' latency during a drain

The target is a p99 of 1.25 times that before the drain plus 10 ms, and never above twice plus 10 ms. **Neither is met over a whole short drain.** The first is met, or nearly,
once the nodes have compiled their code. All figures are measured, in **single runs** unless stated. "Before → during" is the p99 of all pushes in ms.

## Where requests waited

Each run had per-second percentiles, and most had flight recordings of every node.

| Cause | Evidence | Change |
|---|---|---|
| **The start.** 96 moves began at once on JVMs that had never run a move, nor served a volume | Behind 400 Mbit/s on separate machines (63 → 139), the p90 of seconds 2–5 was 150–290 ms, and 25–60 ms for most of the other 97. A destination used 4.6 of 6 cores instead of 1.3 | Three moves, then at most twice as many in each round or 750 ms |
| **Saturated processors.** Nothing limited small moves | On one host the *median* push went from 6 to 40 ms. The processors' queue grants each process an eighth of the host, and expects 0.5 ms for an operation that costs several. The window measured its base at 96 moves, and so in saturation | A limit that follows the clients' commits; short time slices |
| **A lock convoy.** Every request read the log's last index under the monitor that appends need | Waits of up to 600 ms on busy processors, where each handover of the monitor waits for one | Two volatile fields. Not measured alone |
| **Cold replicas**, which moves opened without a bound | On 3,000 IOPS the source's pushes had a median of 40 ms and a p90 of 5 s while small moves ran, and 3,000 replicas were opened in 5 s. That cause is inferred | Batches open them inside the scheduler's window. Not measured alone |

Wrong guesses: `syncfs` bursts, the writers' throttle and moves' flushes under a lock appeared in no slow request that was examined. Collections took up to 53 ms, for about 0.4% of a node's time.
Volume writes look worse than pushes because each client has a queue of depth 8, which grows once a request takes 80 ms.

## Time slices

A C program on 4 cores passed a message through ten threads beside 32 busy ones. Two runs:

| Scheduling | p50, ms | p99, ms | Assessment |
|---|---|---|---|
| Default | 3.3, 6.9 | 22, 25 | |
| **A short slice for the ten** | 1.1, 1.1 | 6.3, 2.2 | Also passes the compiler and other processes. Needs Linux 6.12 |
| A long slice for the busy threads | 1.1, 1.1 | 3.9, 2.2 | Passes only marked threads |
| Nice 10 | 1.1, 1.1 | 4.6, 3.7 | A pooled thread cannot undo it without privilege |
| `SCHED_IDLE` | 1.8, 1.4 | 6.3, 4.2 | The same, and it starves lock holders |
| `SCHED_BATCH` | 2.7, 9.5 | 21, 28 | No gain |

The gain in a drain is much smaller: a third of the p99 on saturated processors, and none that one run shows beside the limit below.

## A limit that follows the clients

The resources' queues cannot see compilation, bursts of runnable threads or locks, but the leader's commit latency includes them all.

| Option | Assessment |
|---|---|
| The drain's window follows the latency of `Pin` and `Stage` | Built first. It sees batches' own work, ignores large moves and deletion, and slows a namespace without clients. With a strict target it held the window at 25–60 for ten seconds |
| Each member follows its own syncs | A sync has two thread switches and a request dozens. Unequal rates would leave members out of moves. Not built |
| **The leader sets one rate for all members** | Two small calls per member every 100 ms, only during background work. A member of an older version sets and obeys no limit |

`--case small-resources-short` on one host. The first four rows ran on a shared host with a high processor weight, and the others on a dedicated one, with batches of small moves.

| Build | Before → during | Volume writes | Until empty, s |
|---|---|---|---|
| The start of 96 moves, without the convoy | 22 → 222 | 15 → 211 | 15.5 |
| And short slices | 21 → 151 | 15 → 119 | 17.0 |
| And the first limit | 42 → 159 | 42 → 97 | 36.4 |
| Short slices, the slow start and a window of 1.5 times saturation; no limit | 12 → 54 | 7 → 50 | 24.9 |
| Dedicated: the same | 23 → 152 | 15 → 134 | 21.8 |
| And the limit | 18 → 59 | 14 → 53 | 22.0 |
| The window without commit signals; no limit | 23 → 190 | 16 → 173 | 20.5 |
| And the limit, without short slices | 24 → 58 | 16 → 44 | 20.2 |

Both runs without the limit had 1–2% stolen time, against 0.2% with it. On 16 machines, `small-resources` went from invalid, with a source's p99 of 3,666 ms, to valid with 154 ms, together with the batches.

**In `slow-disk-short` the limit made it worse:** 18 → 371 and 40 → 206 with it, against 21 → 106 and 18 → 67 without, and 33 and 27 s against 27 and 23 s. Both runs with it had a second or two of
250–360 ms on the source at the start. The first also had stalls of 450–600 ms in all namespaces on idle processors, probably the host's one disk. The cause is not established:
a third run with it, on the shared host, gave 21 → 127, and its recordings show no client that waits for an admission. Busy resources may stay longer on a disk of 30 MiB/s, on which the four transfers that the window always permits take 130 ms.

What failed in the controller:

| Attempt | Result | Change |
|---|---|---|
| A minimum of 50 operations a second | A node still used a whole core | 16 |
| Each interval above the target reduced the limit, from that interval's rate | One pause cut it to a sixteenth, and the drain took twice as long | Two in a row, and the recent mean |
| A tolerance that decayed in 10 s | In the simulation, 52–58% of the rate beside an unrelated delay | 120 s, but at most the worst of the last 3 s: 92% |
| The tolerance jumped to the worst latency | On separate machines one namespace got a target of 128 ms, and used what two others on its hosts yielded; volume writes went from 51 to 594 | It at most doubles in each step. Not repeated there |

In `ClientLatencyControllerTest` the work gets 77% of a bottleneck that only the clients see, and 77–82% of its rate beside noise that begins during the drain. **That is the price on noisy machines.**

## What stands in the way

- **Compilation.** In a drain's first 3–8 s the compilers use up to 2 cores of each destination host, and the p98 of a second is 50–100 ms even at the minimum rate. Afterwards it is 20–35 ms, against 20 before.
  Busy resources move first, and their clients then run uncompiled code on the destination. A node now [compiles that code when it starts](eager-compilation.md).
- **A link that clients nearly fill.** In `slow-links-short` the leader's clients use 12 of 23 MiB/s in bursts, and its queue stood at 100 ms until the busy repository had left. The uplink's allowance for
  run-queue delay permits such a queue in `LinkAdmissionTest` too.
- **The processors' queue may now only cost time.** With 200,000 resources on separate machines, the source's work waited in it for 30–70% of most periods, at 2.9 of 6 cores and with unaffected clients.
  Disk work [no longer waits there](small-move-rate.md).
- **The log's preallocation** writes 16 MiB without the scheduler. On a slow disk that should stall commits with or without a drain; it was seen only in the counters.
- A written resource has no larger share of any limit. Under `--max-bandwidth` the byte window suffices ([the scheduler](disk-scheduler.md#a-writer-under-a-bandwidth-limit)).
- The admission tests now assert what the controller achieves, which is still less than the first controller did on its simpler model: a link's longest delay is 6.5 ms instead of 4, and a disk's p99 10–40 ms instead of 2.

# A scheduler that knows the disk

## The problem

[The first controller](background-scheduler.md) counted bytes, and integrated the delay of the log's syncs and of an echo. On separate machines it failed in both directions:

| Observation | Cause |
|---|---|
| It allowed 1,800 MiB/s on disks that gave 125 | Reads and writes had separate caps, so the log's syncs never saw the reads' queue |
| With 36,500 small resources on 3,000 IOPS, the p99 of volume writes reached 3.8 s | Metadata reads were free, and unlinks had guessed costs in bytes |
| A relay on an uncapped link stayed at 4–14 MiB/s for a minute | Busy processors delayed its echoes, and any delay reduced the rate without a bound |

Cloud disks and Linux's throttle are token buckets. They show no delay below the cap, and stalls of up to 100 ms above it, so no rate keeps their delay at a target.

## Design

A delay only says when to measure. The capacity is the throughput after the first delay, and the limit is 90% of it (93% for a link).
The limit applies to the kernel's counters, which include clients, other processes, writeback and discards. Callers therefore give no costs.

| Option | Assessment |
|---|---|
| A duty cycle of the time in flight | A bucket answers quickly until it is empty, and a cached lookup takes as long as a transfer. Not built |
| Each thread's `read_bytes` and `write_bytes` | Journal commits and discards belong to kernel threads. Not built |
| `TCP_INFO`'s round-trip time | An echo's acknowledgement waits for the reply, and a user-space tunnel delays both alike. Not built |
| **The device's and the interface's counters, and a test of whether less throughput removes a delay** | Chosen |

The work in flight is at most 20 ms of the limit. Deferred writes escape that bound, so work also pauses while a probe has waited for 20 ms.
An eighth of the limit is reserved for background work, as in mClock.

## Measurements

A loop device with journaled ext4 on a second one, whose reads and writes were each capped at 125 MiB/s and 3,000 operations a second. Clients made 200 durable
writes and 100 reads a second, open-loop, with a p99 of 1–5 ms before. 32 threads used the scheduler directly. One run each, from a cold start, at a load average of 50–90: 12 s
for the first controller, and 20 s for this one.

| Work | Rate: first → this | Clients' p50, ms | Clients' p99, ms |
|---|---|---|---|
| Reads of 1 MiB | 124 → 124 MiB/s | Reads 40 → 0.2 | 93 → 33 |
| Writes of 1 MiB | 124 → 123 MiB/s | Writes 43 → 0.4 | 98 → 38 |
| Cold traversals of small repositories | 584 → 556 a second | Reads 36 → 0.2 | 90 → 38 |

**That p99 misses the target of twice the idle one plus 10 ms.** Finding a bucket's cap means exhausting it, two or three times in the first seconds and then about every 12 s.
With `discard`, the stacked loop devices completed only 20–40 discards a second. An early version of this controller, like the first, then left clients' writes at a p50 above 140 ms: unlinks
cost nothing until the journal commits. That case is not solved.

One run of `slow-links-short` on a host at a load average of up to 107 was invalid, with a push p99 of 3.2 s in all namespaces. After the first sample, the source's limits were 21–23 MiB/s on links
that gave 22.9. The drain moved 50% of their rate, of which clients had used 28% before it. **No whole drain has been compared with the first controller on quiet machines.**

`DiskAdmissionTest` simulates a serial device, a bucket that is refilled every 100 ms, and one that stalls for 100 ms when it is empty. Over 120 s, each kind of work uses 86–95% of each,
at a p99 of 0–39 ms; a saturated bucket gives about 95 ms. Simulated links are used to 91–94%. The stalling bucket's p99 depends on the seed, because its stalls take about 1% of the time.

## What failed

Each row is one step, measured in the simulation unless it says otherwise.

| Attempt | Result | Change, and its gain |
|---|---|---|
| BBR's gains, with the highest throughput as the capacity | A bucket's credit looked like capacity: 98% used, p99 61 ms | Measure after the first delay, and probe more slowly after each confirmation: 23 ms |
| Pacing at the limit, with the counter as a brake | A counter behind the queue never exceeds the capacity. When clients took 70% of a link, their p99 was 860 ms | Pace at the limit divided by the ratio of counted to admitted work: 5 ms |
| Reacting only when an interval ends | Unlinks built a queue of 8 s | The pause while a probe waits: 170 ms |
| Blaming the dimension nearest to its limit | After a loss of bandwidth, the clients' operations were blamed: 63% used | Exclude a dimension in which background work has a small share: 90% |
| Intervals that end when work wakes up | On the loop device, 120 ms held one period's tokens, and the capacity read as 100 MiB/s: 104 used | Intervals of whole periods: 116 |
| The capacity from one interval | At a stalling bucket it was wrong by half: 62% used | Not below the recent mean: 91% |
| A target of 1.5 ms for the disk | In a drain on a saturated host, a disk of 3,000 IOPS was held at 170–520. On virtual machines, an uncapped link fell to 3–16 MiB/s while its clients alone sent 30–50 | Delays up to 6 ms are noise, unless the preceding hold had none. A delay that persists at 75% of a recent throughput is tolerated, and one during light use is ignored |
| The run queue's delay alone | With stolen time, nodes on a host that was 60% idle were held at one processor | The target is 4 ms instead of 0.5 while the host is a fifth idle |
| The echo's delay alone | Relays whose threads waited 1–9 ms for a processor still held uncapped links at 7–13 MiB/s for up to 25 s. Simulated: under 1% used in the first 2.5 s | Eight times the node's own run-queue delay is no queue on the link: over 60%. Not repeated on virtual machines |
| 20 ms of credit for counted use | Writes that `syncfs` delivers every 125 ms used 63% of a bucket | 90 ms: 82% |

## Limits

- Bursts of `syncfs` delay a serial device's clients at any rate, and such work gets 39% of it. Shorter rounds were not tried.
- A delay of tens of milliseconds that only busy receivers cause still slows a link for some seconds, until it is tolerated.
- A confirmed capacity that rises is found after up to 15 s.
- The limit does not shorten a burst that the clients' own flushes cause. On a source of 3,000 IOPS, those stalled writes for 120–320 ms before any move.

## A writer under a bandwidth limit

A volume that wrote 1 MiB/s was slowed to 160 KiB/s under `--max-bandwidth 8MiB`, because 24 moves shared that rate. Weighted fair queueing by each copy's write rate was built,
for the operator's limit and for the pieces on the uplink. It was not adopted: the drain now starts only as many moves as two seconds of the limit can copy, and
`VolumeConvergenceTest` then saw no writer limit without the weights.

The weighting of written resources under a bandwidth limit, which gained nothing over the byte window of a drain, is in the history as commit `13fabee9`.

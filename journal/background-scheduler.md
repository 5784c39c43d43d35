# The background scheduler's controller

[A later controller](disk-scheduler.md) has replaced this one.

## The problem

Unmetered copies filled the source's 100 ms link queues, and a limit that an operator sets is wrong whenever traffic changes. The scheduler
has to find the spare capacity of a link or a disk from delay alone. [background-users.md](background-users.md) lists the work that it meters.

## Design

One rate per resource integrates the distance between the measured queueing delay and a target, as LEDBAT does with a window. A rate, not a
window, because the work of many connections and files shares it. The link's probe is an echo to current receivers every 4 ms, and the
disk's is the log's own fsync. All work pauses for 100 ms every 10 s on the host's monotonic clock, so that nodes that share a disk see its
empty queue together; without that, a latecomer takes the others' queue for the base delay.

In the simulated link of `RateControllerTest`, doubling the rate after 0.2 s without a queue caused a limit cycle of 4 ms. Growth now accelerates quadratically.

## Noise

The first version passed that simulation and collapsed on real machines. Their round trips vary by 3–10 ms with no queue at all, mostly from
stolen processor time, so a fixed target of 1 ms held several nodes at the floor of 4 MiB/s. The target is now 1 ms (2 ms for the disk)
plus the jitter of the probes, and the delay is the minimum of four.

`fleet` on 19 machines with source links of 1 Gbit/s, one run each. Latencies are during the drain, in ms:

| Target | Roofline | Volume write p50 / p99 | Push p99 |
|---|---|---|---|
| Fixed: 1 ms, and 3 ms for the disk | 12.7% | 16 / 87 | 162 |
| Link: 1 ms + jitter | 70.4% | 28 / 98 | 829 |
| Link and disk: + jitter | 81.6% | 30 / 142 | 528 |
| + 40% of the jitter | 45.1% | – / 94 | 653 |
| *With [small moves spread](bulk-transfer.md#the-order-of-a-drain):* | | | |
| 0.3 ms + 40% of the jitter | 16.7% | 10 / 42 | 76 |
| 1 ms + 40% of the jitter | 58.9%, 62.9% | 14 / 58, 19 / 87 | 115, 100 |
| 1 ms + jitter (chosen) | 82.1% | 28 / 93 | 161 |

Without a drain, volume writes took 8 / 21 ms and the push p99 was 36 ms, so no setting met the target of 1.25× + 10 ms. With 40%, two quiet members
filled their links with a queue of about 2.5 ms, while the third, on a busy host, fell to 5 MiB/s.

**The weakness of the choice:** a full link raises its own jitter, from about 1 ms to 3–5 ms, and with it the target. A volume write crosses the
source's links three times and waits behind earlier log rounds. [Headroom](#latency-during-a-drain) answers that. Not tried: reading the host's own
egress queue from the kernel, which has no noise but misses queues elsewhere.

A rate used to rise whenever any work had waited for it. Two concurrent reads then drove the disk's rate to 5 GiB/s while 20 MiB/s were used. It now rises only while 30% of it is used.

## Latency during a drain

**Wrong guess:** that the source's links set the p99. Latencies by the second and the safepoint logs showed four causes.

| Cause | Evidence | Change |
|---|---|---|
| `node run` started with a heap of 64 MiB, and G1 kept it near 300 MiB | While pieces passed through, each destination node paused every 0.6 s for 10–80 ms, with a marking cycle every few seconds. Without a drain it paused every 5–10 s | An initial heap of 2 GiB, pre-touched and never shrunk |
| Each restore requested 16 pieces at once, each on its own connection | TLS handshakes were about 14% of the destinations' Java samples, and the drain's first seconds were its slowest | `PieceWindow`: 2 to 16, by the pieces' response time |
| The first probe waited for its handshake behind those, and no sample counted as no queue | The rate doubled unchecked and filled the 100 ms FIFO: volume write p50 of 111–241 ms in the second second | No growth while every probe is unanswered |
| A full link never empties its queue | Volume write p50 of 25 ms against 8 | `Headroom`: 90% of the highest rate seen, with a probe every 8 s |

`fleet-small` at 500 pushes/s on 11 virtual machines (three destination hosts of 8 cores), source links of 400 Mbit/s, without read-back. One run each;
latencies are before → during, in ms. The hosts became slower during the last three runs, as their first figures show.

| Variant | Roofline | Push p99 | Volume write p99 | Cutover p99 |
|---|---|---|---|---|
| None of the changes | 76.6% | 27 → 334 | 26 → 287 | 409 |
| The heap | 75.3% | 40 → 188 | 23 → 100 | 126 |
| And the window and the unanswered probes | 78.6% | 101 → 95 | 63 → 149 | 135 |
| And headroom (chosen) | 76.1% | 29 → 94 | 24 → 86 | 97 |
| The same with 30% of the jitter allowance | 29.5% | 47 → 76 | 21 → 47 | 124 |
| Headroom of 15%, 1 GiB without pre-touching | 70.6% | 71 → 168 | 42 → 90 | 246 |
| All but the heap | 74.0% | 45 → 158 | 33 → 114 | 112 |

In the chosen variant, seconds after the fourth had a push p99 of 34–81 ms (median 46) and a volume write p50 of 10–15 ms. The first three seconds, in which every node runs the transfer's code
for the first time, set the p99 of so short a drain. With clients that suddenly take 72% of a simulated link, undoing reductions at the highest growth rate
made a queue of 6 ms, so the committed version undoes them at half that rate.

After a destination host's restart, moves to one of its namespaces took 13–40 s while the host was mostly idle. The cause was not established. A simulated link then showed one way to it:
a constant delay between half the target and the target began one hold after another, each a tenth lower. A hold that does not remove the delay is now abandoned.

A first set of machines with 5 cores for each destination host was short of CPU time at 1,000 pushes/s, and gave no usable latencies.

## The load generator

The reference windows of most of these runs had stalls of 1–2 s, which made the ratios look better than they are. The warm-up opens thousands of connections,
and requests closed them when their lifetime ended. With idle connections closed in the background, the reference push p99 fell from 90–400 ms to about 40 ms.

One run was abandoned because a generator hung in its warm-up, before the drain. 39,615 virtual threads were runnable and none ran, while the main thread waited
for a class loader's monitor. That suggests carriers pinned in class loading (Temurin 25.0.3). It was not reproduced, and a cold gateway may be exposed to it too.

## The rules in 0.4.0

Each storage node has one `BackgroundScheduler`, with a queue each for its disk's reads, its disk's writes, its uplink and its processors.
The log, reads and small writes bypass it, and on Linux 6.12 or later their threads preempt those of background work. The JVM's optimizing compiler runs at nice 10.

A queue raises its limit until delays recur, takes the throughput at that time for the capacity, and then stays about a tenth below it.
The limit applies to what the kernel counts: the device's bytes and operations with writeback and discards, the interface's bytes, and the process's CPU time.
Background work thus gets what clients leave, but always an eighth. A delay that persists at a lower rate, or that busy or stolen processors explain, is not taken for saturation.

Disk work also has a limit for the whole namespace. The leader lowers it while its clients' commits take 1.25 times as long as without such work, plus 5 ms,
but not below an eighth of the recent rate or 8 MiB/s; a piece that is sent counts an eighth. Latency that persists there is tolerated while it lasts, and tested again after minutes.

| Order | Work |
|---|---|
| First | A checkpoint's flushes, which stop waiting when memory is short. Payloads of 16 MiB or more, as in an import. Payloads for a lagging follower |
| Next | The checks and unlinks of small old copies, and the read-backs before them. In the namespace's limit the checks come last, since only moves take clients away |
| Then | Moves, repair, the scrub, larger checks and unlinks, and early flushes of old copies. Small disk operations pass large ones, except those of a drain's last moves |

Large fetch responses and passes over all refs of a repository wait for the processors, in slices. Opening a repository goes first.
That limit follows the threads' time in the kernel's run queue, and does not apply without `/proc/thread-self/schedstat`.

# What limits a drain at peak, and pacing it by client latency

[drain-batching.md](drain-batching.md) ends with a standard drain of 48–83 s at 4,000 pushes/s that raised the push p50 from 8 to
80 ms and was not reliably valid. Figures here are measured in single runs on one 32-core virtual machine, with seed 1 and
without a read-back. Builds ran beside them at idle priority, in memory.

## Where the disk's time goes

The virtio device has one queue, and its rates suggest that it serves one request at a time. `perf record` traced `block_rq_complete`
through a drain of 50 s. A least-squares fit over 200 ms bins, which assumes that the device was never idle, gives each kind of request a cost:

| Request | Count | Fitted cost | Device time |
|---|---|---|---|
| Discards | 121,000; 11.5 GiB | 107 µs each; 0.18 ms per MiB | 15.1 s |
| Data written: 12 GiB of copies; the rest is logs, their preallocation and flushed pushes | 18.1 GiB | 0.61 ms per MiB | 11.3 s |
| Cache flushes | 23,000 | 316 µs | 7.3 s |
| Reads, nearly all by the sweep's verification of the new copies | 12.3 GiB | 14 µs each; 0.40 ms per MiB | 6.1 s |
| Metadata writes | 279,000 | 19 µs | 5.4 s |

The fit cannot show that the device is saturated, but the costs agree with those measured alone (15,000 discards/s, 1,430 MiB/s of reads).
What a drain cannot avoid here is about 26 s: 12 GiB written (7.5 s) and read back (5 s), and 94,000 discards with 12 GiB (12 s), plus their
metadata. That is before any push, and half of rsync's time would be 19 s. A small move costs 30 discards and about 60 metadata
writes, or 4.3 ms, so 300 a second would need 130% of this device.

An earlier run on the same code took 76 s. In its middle the device completed a third fewer requests per second while the hypervisor
withheld 3–6% of the CPU time.

Ways to need fewer discards, none of them built. Each would save a tenth of the discards, or 2–3% of the standard drain:

| Option | Why not |
|---|---|
| `config` or `HEAD` as a hard link to one file per node | An in-place edit of one replica would alter all |
| `HEAD` as a symbolic link, which needs no block | A dangling link, once the branch is packed, which copying tools may drop |
| The state record in an extended attribute | It does not fit in a 256-byte inode, and an attribute block is discarded too |

## Why pushes were slow

Without a journal, a sync of the log is three device round trips: the data, the inode with its new modification time, and the flush.
Each waited 3–13 ms behind the transfers of 9 nodes and the unlinks of 36 threads. A push waits for the commit in progress and then for its own.
The peaks of 1 s were different: they lay in the first 17 s, when all small moves and the first large sweep ran at once and 2–4 cores were idle.

| Build | Drain time | Push p50 / p99 / max, ms | Cutover p50 / max, ms |
|---|---|---|---|
| Before, with the trace running; and without | 50.4; 75.8 s | 84 / 661 / 1,386; 69 / 727 / 1,796 | 163 / 548; 135 / 945 |
| A. No transfer or unlink starts while a sync of the node's log is older than 2 ms | 48.7 s | 53 / 515 / 1,196 | 78 / 361 |
| A and B. Coordinators space moves, inspections and quarantines by half of a namespace's commit latency above 30 ms | 51.9 s | 41 / 261 / 576 | 69 / 255 |

The run with A also has the [shorter cutover](cutover.md), and the run with B the gateway's request queue.

A costs no drain time, because a serial device does the same work with a short queue as with a long one. B is a proportional
controller without state: it does nothing where no client writes, and it never goes below 10 resources a second.

| Rejected | Why |
|---|---|
| The coordinator times its own commands | A distant or idle namespace would look slow |
| Waiting at the leader | 256 waiting commands would exceed their timeouts, and each would hold a thread |
| Additive increase and multiplicative decrease of the concurrency | Where commits are slow for another reason, it falls to its minimum and stays there |

## The price, and the defaults

**"A costs no drain time" did not hold for A and B together on a dedicated machine.** Three alternating pairs gave a median of 59.6 s with
targets of 2 and 30 ms, against 51.0 s without pacing. The defaults of 10 and 50 ms were chosen between the two, and measured afterwards: 54.3
against 48.3 s. They cost 12% of the main number. All six paced runs were valid, and four of the six others; one invalid run had a contended host.
The heap flags changed at the same time, and were not separated.

Pacing did not make `holdout` valid at 4,000 pushes/s: 108.7 s, with 99.591% of the pushes within 2 s. That run followed an exhaustion of the host's
memory and was not repeated. A first run of `large-repositories` took 52.3 s, beside the deletion of another cluster.

The runs behind those medians used the standard workload with seed 23. Each paced commit alternated with `fc1a8b5`, which lacks other changes too.

| `storage.logSyncTarget`, `drain.commitLatencyTarget` | Drain time, s | Valid runs | Push p99, ms |
|---|---|---|---|
| None (`fc1a8b5`) | 46.6, 51.0, 71.1, 62.1, 48.0, 48.3 | 4 of 6 | 301, 198, 2,214, 5,681, 253, 429 |
| 10 ms, 50 ms: the defaults | 51.1, 57.5, 54.3 | 3 of 3 | 211, 330, 210 |
| 2 ms, 30 ms (`6a2d335`) | 58.2, 59.6, 61.6 | 3 of 3 | 164, 166, 171 |

**Pacing does not protect a host that is short of CPU time.** At `41f4429`, on a machine that needed 3.8 ms of CPU time per push instead of 2.3, one standard
drain was invalid (99.363% within 2 s), and one with TLS was far from valid (80.4%). They still made 64 and 84 moves a second. The pacer sees only the commit
latency, and probably misses the time that requests wait in the gateways and the generator.

## A host that is short of CPU time

Single runs at 4,000 pushes/s, draining 1,500 small repositories, beside builds at idle priority. Every run is overloaded on purpose, and invalid.

**Wrong guess:** that the pacer only lacked the gateways' view. With that signal, gateways measured 70–180 ms while clients measured 8 s.
`ss` showed where the rest was: up to 6,280 unread responses in the load generator's sockets. The kernel shares a saturated host equally between
process sessions, which probably starves the generator first, as the largest consumer. No server can see that queue.

| Generator on the servers' cores | Pushes within 2 s; never sent | With the gateways' latency |
|---|---|---|
| 22 cores | 75.6%; 4,336 | 71.2%; 3,666. With 8 selectors too: 74.2%; 3,899 |
| 32 cores, TLS | 70.4%; 6,803 | 69.6%; 9,554. With four times the latency: 82.0%; 2,995 |

With TLS, each waiting request also opens a connection, and handshakes then used more of a gateway's CPU time than its selectors.

With the generator on 12 cores of its own and the servers on 18, up to 5,462 requests were unread at the gateways instead. Each had two selectors.

| Selectors per gateway | Pacing by the gateways' latency | Pushes within 2 s | Never sent | Drain time |
|---|---|---|---|---|
| 2 | No | 75.2%, 73.8% | 4,998; 6,734 | 22, 24 s |
| 2 | Less 50 ms | 73.2%, 70.3% | 5,971; 7,711 | 32, 27 s |
| 5 | No | 82.6% | 2,598 | 23 s |
| 5 (chosen: one per 4 cores) | Less 50 ms (chosen) | 90.3% | 0 | 23 s |
| 8 | All of it | 95.2% | 0 | 35 s |

The signal alone gains nothing, since it misses the time before a selector reads the request. Only both changes together ended the failures.
More selectors raised the CPU time per push before the drain from 3.06–3.16 to 3.30–3.45 ms. The 50 ms keep the signal out of ordinary drains.

Pacing by the host's CPU utilization was not built: unrelated work at a low priority would then hold every drain at 10 moves a second.

### What the two changes cost

On a freshly started machine, `20600e1` drained the standard workload in 65.2 (invalid), 66.0 and 58.1 s. On another, `41f4429` had taken 56.5, 48.8 and 46.7 s.
Those sets did not alternate, and the later drains each followed a push benchmark. Three alternating pairs on the slower machine, all valid, did not separate the builds:

| `20600e1`, seed 41 | Drain time, s | Push p99, ms | Cutover p50, ms | Gateway cores in the drain |
|---|---|---|---|---|
| Without the two changes | 59.1, 76.7, 53.7 | 642, 299, 386 | 83, 87, 80 | 3.2 |
| With them | 56.3, 63.0, 68.5 | 360, 522, 250 | 85, 117, 99 | 4.0–4.1 |

The median is 7% longer, well within the spread. At 8,000 pushes/s, alternating with `41f4429`, the p99 was 57, 34 and 28 ms against 171, 58 and 28, at the same CPU time per push.
Losing one of two gateways left no push unsent, in one run, against 6,517 and 6,270 before. The single run of `small-repositories` was slower than before (111 against 152 moves/s) and invalid;
its push p50 was already 40 ms before the drain. It was not compared alternately, so **a regression there is not excluded**.

The results at `41f4429`, where † marks the slower machine:

| Measure | Target | Measured | Result |
|---|---|---|---|
| Standard drain at 4,000 pushes/s | Valid; 2× as fast as rsync, 10× as fast as lock-and-clone | 56.5, 48.8 and 46.7 s, all valid; 75.4 s and invalid †. Without traffic, rsync takes 20.7 s and lock-and-clone 33.7 s † | Missed |
| Small repositories at peak | 300 moves/s | 152/s † | Missed |
| Large repositories at peak | 70% of the raw 3-way rate | 100 and 217 MiB/s until the last switch: 27% and 60% of the 363 MiB/s measured between them † | Missed |
| Cutover delay at peak, p50 / p99 / max | 15 / 50 / 1,000 ms | p50 38–56 ms; p99 and max 137–314 ms, but 1,902 ms † | Missed; the maximum is met on the faster machines |
| Other traffic's p99 during a drain | 1.25× that without | 2.0–9.4× | Missed |
| Push capacity with p99 ≤ 50 ms | 8,000/s | p99 42, 55 and 65 ms at 8,000/s, with no failure | Met in one run of three |
| Server CPU per push | 3 ms | 1.8 ms at 8,000/s | Met |
| One hot repository | 1,000 pushes/s, no decay after 100,000 | 1,000/s for 140,000 pushes. In four steps, p50 was 6.3, 5.0, 4.1 and 4.2 ms, and p99 20, 11, 9 and 121 ms † | Rate met |
| Clone and fetch | No slower than `git http-backend` | Fetch rate 11×; clones 1.7× and 1.2× as fast † | Met |
| Durable 4 KiB volume writes, depth 32 | 10,000/s | 4,682/s; `qemu-nbd` makes 7,158/s † | Missed |
| Sequential volume writes | 40% of the raw 3-way rate | 187 MiB/s: 52% † | Met in a run of 5 s |
| Leader SIGKILL at peak | Writes stall ≤ 1 s; no client error | 1.27 s at the source, 1.01 s at a destination; no client error † | Stall missed |
| Silent leader failure at peak | Writes stall ≤ 3 s | 2.82 s; no client error † | Met |

## A queue for processor time

After `e92e71a` replaced the coordinator's pacer and slow start by the nodes' background scheduler, a standard drain started 150 moves a second
and was invalid (92.8% of pushes within 2 s). The attempted remedy was a third `PacedQueue`, which charges each inbound replica and each old copy's inspection.

**The lateness of a timed wake-up does not measure saturation.** With 48 processes offering 50, 85, 95 and 120% of 8 cores, a sleeping thread's median
lateness was 115, 120, 116 and 75 µs. Its median run-queue wait in `schedstat` was 0. The signal became the runnable count in `/proc/loadavg`, at 4 ms per queued thread and core.

Single runs on one 32-core virtual machine, all with the `DrainQueue` that spreads small moves. An inspection cost half as much as a replica.

| Target; minimum replicas/s per node | Steal in the drain, cores | Drain time, s | Pushes within 2 s | Push p50 / p99, ms |
|---|---|---|---|---|
| No limit | 4–9 | 106.0 | 94.6%, invalid | 283 / 5,722 |
| 2 ms; 20 | 1–6 | 71.0 | 95.2%, invalid | 103 / 4,534 |
| 0.7 ms; 20 | 0 | 66.4 | 99.988%, valid | 43 / 853 |

These runs differ by steal more than by pacing. Both targets held the rate at its minimum: the clients alone keep 31–53 threads runnable.

**Wrong guess:** that the burst of moves alone saturates the host. Without a limit, a destination node also began with only 20 replicas a second.
In all three runs, the first 10 s had 26–28 busy cores and 120–177 runnable threads. Large transfers and JIT compilation are the suspects; neither was profiled.

A fourth run used 5 ms, a minimum of 10 and inspections at a quarter of the cost, on a machine whose push p99 was 80 ms before the drain, and without a control run.
With up to 3 cores of steal it took 108.5 s and was invalid: 88.4% within 2 s, p50 173 ms, p99 6,554 ms, and 14,355 of 435,232 pushes failed.
The rate stayed at its minimum for 95 s, about 30 moves a second in all, and 101–152 threads were still runnable, against 61 before the drain.

**The queue was not adopted**, because no run shows that it improves validity. Most of the added load does not seem to follow the rate of moves.
Not yet examined: the cost of moves that have begun and wait at the destination, and that of repeated sweeps (54 in the fourth run, 6–12 in the others).

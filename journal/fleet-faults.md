# Machines that fail during the reference drain

All figures are measured on 19 virtual machines at 4,000 pushes/s, with `fleet`, source links of 1 Gbit/s and a full read-back, unless stated.
No run lost a write. The builds had the pipelined log and the drain's windows.

## Method

`--faults` in `bench/fleet/machine.sh`. Each machine asks the API who leads, a second before the fault, and fails itself if it is the target, so no machine
runs commands on another. The kernel had neither `netem` nor a drop action, so a partition redirects both directions to an unconnected veth pair.
A queue of length zero was rejected by reading: it reports the drop to the sender, whose TCP then retries sooner than after a real loss.
A power loss is that partition plus SIGKILL. It keeps the page cache, so these runs measure latency, and `check-power-loss` checks durability.

## Healthy runs

| Run | Empty, s | Roofline | Push p99, ms | Volume p99, ms | Cutover p50 / p99 / max, ms | Valid |
|---|---|---|---|---|---|---|
| Before the ramp | 43.6 | 74.4% | 1,187 → 175 | 136 → 69 | 41 / 286 / 319 | No: 15,427 failed attempts before the drain |
| With it | 41.0 | 79.2% | 70 → 124 | 38 → 46 | 23 / 115 / 131 | Yes |
| And with abandoned holds | 40.3 | 80.4% | 76 → 178 | 38 → 91 | 27 / 200 / 269 | Yes |
| The same, uncapped | 45.7 | 13.5% | 48 → 407 | 24 → 528 | 32 / 201 / 325 | Yes |

Before [the latency changes](background-scheduler.md#latency-during-a-drain), on another set of machines: 39.6, 41.4 and 41.2 s (82, 78 and 79%); push p99 36 → 161, 92 → 215 and 45 → 129 ms;
volume p99 21 → 93, 93 → 194 and 28 → 95 ms. Uncapped: 27.3, 33.2 and 31.9 s.

**The first run was the generator's failure.** For 30 s the three cold generators had no idle processor time, while the gateways had 1–3 idle cores each. Each late
operation opened another TLS connection, the gateways reached 9,000 connections, and thousands of handshakes were terminated, probably by the idle timeout near that limit. The rate now rises
over two thirds of the warm-up. That changes the benchmark and not the gateway: a wholly cold cluster that gets its peak rate in one step still fails attempts.

**What sets the push p99 now.** Pushes to other namespaces are as slow as those to the source. The destination hosts go from 35–45% to 60–80% busy, over half of it in
the kernel and the tunnel, and several lose 0.3–1.3 cores to other tenants.

**The uncapped run was slower than the three earlier ones.** Moves to the four namespaces with a member on either of two hosts took 1.1–2.6 s on average, against 0.5 s for the
other two. Those hosts had idle cores, so their schedulers probably yielded to noise. The smaller window of pieces may add to that; no run compared the builds on the same machines.
Not built: giving a slow relay fewer pieces, as a slow sender gets.

## Faults

Three faults of 5 s in each run, 13 s apart. No push or volume write failed.

| Fault | Slowest write, s | Writes over 1 s after the fault's end |
|---|---|---|
| Power loss of the source's leader | 3.3 | None |
| Power loss of a relay's host, which also led another namespace | 3.8 | None |
| Power loss of the directory's leader | 1.8 | Once, 13 s later |
| Power loss of a destination's leader | 4.0 | None |
| Power loss of a sending follower | 0.4 | None |
| Power loss of the coordinator | 1.0 | None |
| Partition of the source's leader | 3.8 | None |
| Partition of a destination's leader | 2.6 | None |
| Partition of a relay | 1.0 | Once, 10 s later |

| Run | Last switch, s | Sent per byte without the clients' | Pushes; volume writes within 2 s |
|---|---|---|---|
| The first three | 84.1 | 1.01 | 99.6%; 98.9% |
| The second three | 58.5 | 1.05 | 99.4%; 100% |
| The partitions | 49.2 | 1.02 | 99.7%; 97.1% |

The first of them also had the overloaded generator, in which 29,418 pushes failed before the drain.

The stall target of 3 s is missed. Silence is detected after 2 s, and the election takes under 0.1 s; the rest is the backlog at a leader whose code is cold. All
written volumes start in the source, so its leader's failure alone makes over 1% of a short drain's volume writes late. A shorter timeout was not tried.

Three things lengthen the drain:

| Cause | State |
|---|---|
| A restarted source member sent nothing for about 20 s, because its failure's penalty took 28 s to decay | It now decays in about 7 s. Not remeasured |
| After a relay's restart, moves to its namespace took 13–40 s, and the 1 GiB repository was one of them | [Cause not established](background-scheduler.md#latency-during-a-drain) |
| A coordinator that takes over repeats the slow start, and so does the returning one | Open |

## One host

`fleet-small` behind links of 400 Mbit/s, on a dedicated machine with 32 cores, at `f1582b2d`. All runs were valid.

| Case | Empty, s | Remark |
|---|---|---|
| Healthy, alternating with `006c4ee` (69.9, 69.6 and 70.4 s) | 20.2, 21.0, 26.7 | 78%, 75% and 59% of the roofline; push p99 17 → 59, 17 → 85 and 16 → 492 ms |
| A source member dead, and removed | 29.2, 28.9, 29.7 | 72% of the healthy median's rate |
| A source member at a quarter of the speed | 27.6 | 76% of the roofline |
| Partitions of a source follower, the directory's leader and the coordinator, at 200 Mbit/s | | Slowest writes of 330, 186 and 754 ms; no backlog |

Seven public repositories (Kafka, curl, etcd, git, Flask, PostgreSQL and Redis) beside generated ones, 4.1 GiB in all, took 84.6 s: 37% of the roofline. That host had a load
average of 87–176 from other work, and the run was invalid, with 99.2% of pushes within 2 s. None of 305,744 writes was lost. On a quiet host, `db1e7387` took 45.4 s: 69.9%, valid, with none of 335,095 writes lost.

## 36,500 tiny resources

| Machines; pushes/s | Build | Last switch; empty, s | Push p99, ms | Valid |
|---|---|---|---|---|
| 19; 4,000 | With the windows | 123; 178 | 57 → 157 | Yes |
| 11; 1,000 | With the windows | 93; 151 | 38 → 192 | Yes |
| The same 11 | `006c4ee` | 103; 157 | 120 → 821 | No: one failed attempt |

The guard's 104 s came from other machines, and neither build reached it on these. The sweep reclaims about 250 copies a second.

## 60 namespaces

At `fe276d1c`, on 72 machines with 183 cores: 2 for each destination host, whose three nodes had heaps of 1.5 GiB. [The manual](../docs/scale.md) has the result.

**The first attempt failed in its import.** It gave all 2.19 million resources content. Two shards began to fill theirs and saturated the destinations, so a create of the third timed out,
which the generator does not retry. At about 2,000 resources a second, estimated from one host, that import would also have outlasted the machines. In the second attempt, the resources that receive no traffic are empty.
Creating them took 157 s, and all 190 nodes restarted in 25 s.

The last switch came after 95 s. The sweep then needed 86 s more, which is the rate of the tiny resources above; the links were idle. The push p99 of the other
namespaces rose as much as the source's. Writes of over 1 s recurred until 20 s after the fault's end, for a cause that was not established.

Two push attempts of 734,861 ended with "the write may have been applied", and succeeded when repeated. Their gateways had no version of the repository, which together with an
unanswered attempt is [the case that replay cannot decide](gateway-hold-and-replay.md#at-most-once). Such a gateway now asks for the version first. This drain was not repeated with that change.

## The reference drain at `daae771f`

[The earlier figures](earlier-figures.md) have these runs. The same machines gave 65.0% and 64.6% at `b6cecfcc`, and then 49.6%, 66.0% and 75.9%. The last was the only one during whose drain no other
large cluster of ours ran, which suggests noise. No run compared this build with the one that reached 74–80% on the same machines.
One run of `55cadd79` on fresh machines gave 78.9%, and lost none of 957,946 writes.
On one host, both builds had one slow run in three (59% and 54%), with a push p99 above 490 ms.

Six more runs of `db1e7387` on one host had `vmstat` beside them, and two also the disk's counters: 65, 78, 76, 76, 77 and 69%, with a push p99 of 387, 166, 234, 146, 87 and 147 ms.

| Phase | Observation | Push p99 |
|---|---|---|
| The first 5 s | User time doubles to 60% of the host, with up to 200 runnable threads. The compilers take about 4 cores. Ref listings slow down too | 80–290 ms |
| The sweep checks and deletes a large copy | Reads of 0.7–1.6 GB/s and discards of 0.3–0.9 GB/s join 0.45 GB/s of writes on the one disk. A write takes 1.5–5 ms instead of 0.1 | 50–170 ms |
| Episodes of 1–6 s in four runs, longest in the slowest | Up to 140 processes wait for the disk although its throughput falls, and ref listings stay fast. Neither run with counters had one, so the device is only suspected | 260–610 ms |
| Otherwise | | 20–45 ms |

Compiler threads at nice 19 (`-XX:ThreadPriorityPolicy=1 -XX:CompilerThreadPriority=19`) gave 75 and 73%, with 179 and 74 ms: no gain that two runs can show. Not adopted.

## Push capacity

At `b6cecfcc`, with `create-workload.sh capacity`, steps of 22 s and 20 pushes/s per namespace, heaps of 1 GiB and the compiler options of [the earlier runs](scale-runs.md). At 60 namespaces, the first run
ended at 70 with 0.11% of one shard's pushes late, the second at 130 with 3%, and the third at 50 with 1.1% of one shard's, whose generator reported occupied carriers.
The median latency stayed below 80 ms in those steps, so a few namespaces were slow; which, and why, was not recorded. The balancer's own gain is still unmeasured.

With one core for each directory member, the cluster never started: all three were saturated by handshakes that their clients abandoned after 5 s and repeated at once. Four cores sufficed. The retries have no growing backoff.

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

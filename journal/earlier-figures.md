# The figures of versions 0.2.0 and 0.3.0

The manual had these until 0.4.0. Their targets are those of that time, and their latencies pool all namespaces.

On source links of 1 Gbit/s, a drain under 4,000 pushes/s runs at 50–79% of the links' rate, so it **meets its rate target only in some runs**, and on faster links in none.
It **misses most of its latency targets**. No read-back found a lost write. [benchmark.md](../docs/benchmark.md) has the method.
Only the next section measures version 0.3.0, at commit `7835cabb`. The later ones measure 0.2.0.

## Version 0.3.0 against 0.2.0

Three alternating runs of each on an otherwise idle virtual machine with 32 AMD EPYC cores, with the data on journaled ext4 in a loop device.
During the second run of 0.3.0, its processors waited 3,474 s in all for their shared host, against at most 244 s in the others. That drain was invalid; the other five were valid.

| Measure and method | Target | 0.2.0 | 0.3.0 |
|---|---|---|---|
| Until the source is empty, s: `bench/fleet/one-host.sh --workload fleet-small` | | 22.6, 21.1, 22.8 | 23.0, 79.1, 22.0 |
| Share of the roofline | ≥ 70% | 69.7%, 74.5%, 70.1% | **Missed twice:** 68.5%, 21.1%, 71.8% |
| Push p99 before → during that drain, ms | ≤ 1.25× + 10 | 18 → 225, 18 → 157, 17 → 189 | **Missed:** 20 → 205, 167 → 2,669, 33 → 295 |
| Volume write p99 before → during it, ms | ≤ 1.25× + 10 | 26 → 327, 21 → 240, 19 → 229 | **Missed:** 30 → 302, 158 → 12,837, 34 → 421 |
| Cutover delay p99, ms | 50 | 321, 314, 407 | **Missed:** 396; 1,245; 334 |
| Push p99, ms: `bench push --push-rate 4000` | | 20, 13, 14 | 16, 89, 15 |
| Durable 4 KiB writes/s at depth 32: `bench/volume-writes.sh` | 10,000 | 5,636; 6,705; 5,740 | **Missed:** 4,768; 5,132; 4,642: **17% fewer** |
| The same at depth 1 | 1,000 | 507, 492, 345 | **Missed:** 420, 415, 378 |

## The reference drain

`bench/fleet/machine.sh --push-rate 4000` drains 11.3 GiB in 872 resources with TLS and default settings. The 19 virtual machines
(8 cores for each storage host) share their hosts with other tenants and are joined by a user-space tunnel, so their speeds vary.
All five runs were valid. Version 0.1.0 and rsync ran on other sets of such machines; 0.1.0 had no valid run.

| Measure | Target | Links of 1 Gbit/s, three runs | Uncapped, two runs |
|---|---|---|---|
| Until the source is empty, s | | 65.7, 51.1, 42.8 | 37.9, 44.3 |
| The same with 0.1.0, s | | 111, 128, 124 | 45.6, 46.1, 42.9 |
| Member-to-member rsync; relayed rsync, s | 2× and 1× their rates | 104; 60. **Missed by the first run** | 34: **missed**; 45 |
| Share of the roofline | ≥ 70% | **Missed twice:** 50%, 66%, 76% | **Missed:** 30%, 26% |
| Bytes sent per byte moved | ≤ 1.15 | 1.06, 1.06, 1.05 | 1.05, 1.08 |
| Push p99 before → during, ms | ≤ 1.25× + 10 | **Missed:** 112 → 203, 64 → 150, 77 → 229 | 201 → 216, **missed:** 143 → 275 |
| Volume write p99, ms | ≤ 1.25× + 10 | **Missed:** 49 → 89, 31 → 95, 35 → 70 | 56 → 62, **missed:** 66 → 125 |
| Cutover delay p50 / p99 / max, ms | 10 / 50 / 1,000 | **Missed:** 33–40 / 168–187 / 222 | **Missed:** 33–38 / 204–289 / 334 |

One more valid run on other machines with links of 1 Gbit/s took 41.1 s: 79%, with a push p99 of 45 → 334 ms, a volume write p99 of 27 → 73 ms and a cutover delay of 33 / 146 / 369 ms.

The scheduler cannot tell other tenants' delays from its own, and a copy proceeds at the pace of its slowest destination host. Extrapolated from the uncapped runs, 3 TB takes 2.6–3.0 hours; the target
on 10 Gbit/s is 25 minutes. The journal explains the limits of [the transfer](bulk-transfer.md) and [the scheduler](background-scheduler.md).

| With three [machine failures](fleet-faults.md) of 5 s in each of three capped runs | Target | Measured |
|---|---|---|
| Failed pushes during the drain | 0 | 0 |
| Within 2 s | 99% | Pushes: 99.4–99.7%. **Missed** by volume writes when the source's leader fails: 97.1%, 98.9% |
| Slowest write after a leader fails silently | ≤ 3 s | **Missed:** 2.6–4.0 s |
| Until the last switch | ≤ 25% longer, for one failure | 49, 58 and 84 s |

## One host

All nodes share a virtual machine with 32 cores and one disk, in part beside other work. Figures are from one run unless stated.

| Measure and method | Target | Measured |
|---|---|---|
| `fleet-small` behind links of 400 Mbit/s with a dead source member, three runs | ≥ 60% of the healthy rate | 72%, all valid |
| Seven public repositories (curl, etcd, Flask, git, Kafka, PostgreSQL, Redis) with `--repositories`, beside `fleet-small`'s volumes and its groups `files` and `other`: 4.2 GiB | ≥ 70% of the roofline | 45 s: 69.9%, valid. **Push p99 missed:** 22 → 76 ms |
| One source member, TLS, loopback, both sides on one disk: `bench monorepo --tls --replicas 1 --size 8GB --commits 20000 --refs 1000 --moves 4` | ≥ 1 GiB/s on ≤ 3 cores | **Missed:** 754–954 MiB/s. Sender and receiver together used 3.2–4.2 cores |
| `move start` of git/git (600 MiB) and of one blob of its size, TLS, five times each | ≤ 1.25× the blob's time | **Missed:** medians of 1.46 and 1.01 s |
| 40 GB under 50 pushes/s: `bench monorepo`, TLS, one replica per namespace, the destination in tmpfs | 1 GiB/s; cutover delay ≤ 50 ms | **Rate missed:** 335 MiB/s. Cutover delay 32 ms; push p99 12 → 14 ms |
| 3,130 mostly small resources under 4,000 pushes/s: `bench drain`, three runs alternating with 0.1.0 | Valid, in 56–79 s | **Slower:** 141, 84 and 122 s, the last **invalid** with 99.56% of pushes within 2 s. 0.1.0: 77, 66 and 59 s, all valid. [Other hosts gave 43–87 s](drain-window.md#result) |
| 16 clones of git/git: `bench clones`, three runs | 2× as fast as git with bitmaps | **Missed:** 1.1–1.3×, and 0.4× for the first clones after a start. Measured without the gateway's spool, which [makes clones slower](bugs/clone-not-resumed.md) |
| Push capacity: `bench push`, three runs alternating with 0.1.0 | 8,000/s at p99 ≤ 50 ms; 2 ms of CPU each | **Missed:** p99 54–70 ms; 2.0–2.1 ms. 0.1.0: 36–82 ms; 1.8–2.0 ms. At 4,000/s, the median CPU time is **a quarter higher than 0.1.0's** |

[Another entry](neighbour-latency.md#the-figures-of-version-020) has the figures for neighbours of large requests.

## Full size

One run on 72 virtual machines, with 60 namespaces and 2,190,341 resources. The source held 36,500 small resources and the `fleet` workload, 11.9 GiB in all, behind links of
1 Gbit/s. Sweeps ran back to back under 4,000 pushes/s, and the source's leader [failed silently](../docs/benchmark.md#the-fleet-benchmark) for 5 s and restarted.

**Scaled down:** only 200 repositories of each other namespace had content, so sweeps checked few directories there, and each destination host had two cores.
Larger sizes in [Sizing](../docs/deployment.md#sizing) are extrapolated.

| Measure | Result |
|---|---|
| Until the last switch; until the source was empty | 95 s; 181 s. The sweep's cost per copy is the limit, so that is 19% of the links' rate |
| Writes lost | 0 of 1,864,042 |
| Pushes | 734,861, of which 99.89% took at most 2 s. **Two had to be repeated by the client** |
| Push p99; volume write p99, before → during | 61 → 280 ms; 41 → 1,878 ms |
| After the failure | **Missed:** the slowest write took 4.3 s, and some took over 1 s for 20 s more |

On one host with the same counts (`bench/scale/one-host.sh`), three sweeps took 5, 3 and 2 s. They ran without traffic, checked 109,501 directories and had nothing to reclaim.

## Push capacity

Each namespace had one machine with one core, and half a gateway. A rate is sustained if 99.9% of pushes take at most 2 s for 22 s, with checkpoints at their default interval.

| Namespaces | Pushes/s for each, in three runs |
|---|---|
| 6 | 110, 150, at least 190 |
| 60 | 50, 110, under 50 |

The best runs give at most 58% of linear, and the medians 33%, so the target of 80% is **missed**. No write was lost.
Give the directory's members several cores: with one each, they never completed the TLS handshakes of these 213 nodes.

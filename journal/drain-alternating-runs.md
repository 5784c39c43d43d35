# 0.4.0 against 0.3.0 on one host

`bench/fleet/one-host.sh --case small-resources-short` with the servers of `3544b871` and `7b18fc8f` alternately, on an otherwise idle virtual machine with 32 AMD EPYC cores.
Each drain moved 4,171 resources with 66 MiB from disks of 3,000 operations a second. Every figure is measured. All six runs were valid and lost no write.

| Servers | Until empty, s | Times the limit | Source's push p99 before → during, ms | Cutover p99, ms | Destination reads per byte | CPU time stolen |
|---|---|---|---|---|---|---|
| `3544b871` | 53.3 | 3.67 | 40 → 386 | 314 | 16.9 | 26% |
| `7b18fc8f` | 35.7 | 2.42 | 140 → 739 | 485 | 8.3 | 19% |
| `3544b871` | 30.1 | 2.05 | 26 → 149 | 288 | 15.7 | 8% |
| `7b18fc8f` | 16.8 | 1.08 | 19 → 268 | 537 | 7.8 | 0.3% |
| `3544b871` | 26.6 | 1.74 | 20 → 122 | 154 | 16.3 | 0.7% |
| `7b18fc8f` | 17.6 | 1.18 | 21 → 345 | 344 | 7.7 | 1% |

In the runs with little stolen time, the drain takes about 0.65 of the earlier time. **Clients pay for it:** their p99 is worse in every pair, and the median p99 of volume writes rose from 127 to 421 ms.
[Later work](client-latency.md) found the causes. Here, the changes were not separated. The suspects are the window's floor of 96 moves and its tolerance of 250 ms ([coordination](drain-coordination.md)), and the `syncfs` bursts that the [scheduler](disk-scheduler.md) does not bound.

## Leads from reading, none tried

| Symptom in the [hard cases](drain-cases.md) | Probable cause | Proposed change |
|---|---|---|
| The first move starts 20–97 s after the request | `DrainRoutes` waits for `DrainPlanService`, which lists every size unless it may sample, and each size opens a cold replica. Why those runs did not sample is unknown | Always sample for a whole drain; store sizes in the checkpoint |
| A started node reads every copy, unmetered | A clean stop writes no checkpoint, and the replay opens each replica on 64 threads | Checkpoint at a clean stop; meter the replay |
| 27 writes for each switched copy and source member | Flushes of client writes, with three syncs each, at checkpoints and evictions | Flush old and pinned copies last; evict clean replicas first |
| Destination replicas are read back twice | A change of the source's leader repeats `Reclaim`, and only one leader shares a check | Share running read-backs in `ReportCollector`; no handover for slowness during a reclaim |

## Properties that the tests no longer check as strictly

A review of the replaced tests found these. Each belongs to a controller that was replaced, but the first three bound what clients suffer.
Those three have since been [tightened](client-latency.md#what-stands-in-the-way), and `DrainRemovedMemberTest` covers the last.

- `DiskAdmissionTest` accepts 80% utilization and a p99 delay of 35–50 ms, where `RateControllerTest` required 95% and a maximum of 2 ms on a simpler device model.
- `LinkAdmissionTest` accepts a p99 delay of 8 ms instead of a maximum of 4 ms, and does not bound the share of time with a queue.
- `DrainWindowTest` accepts a window of 2.7 times the saturating count, instead of 1.5.
- `PieceRelayTest` checks that each byte leaves the source once only without repeated requests.
- `DrainStatusTest` covers a dead member only with sweeps, and not with the drain's own reclaim.

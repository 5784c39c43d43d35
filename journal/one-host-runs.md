# Runs on one host at `20600e1`

This was the manual's performance page for version 0.1.0, before the fleet benchmark and the background scheduler.

At the peak rate of 4,000 pushes/s, mover drains the standard workload in 56–68 s, limited by the host's one disk. It **misses its drain,
cutover and volume targets**, and one of six runs was [invalid](../docs/benchmark.md#the-drain-benchmark). No read-back
on this page found a lost write. [scale.md](../docs/scale.md) has the runs on many machines, with their sizes, CPU use, bottlenecks and commands;
[large-resources.md](../docs/large-resources.md) has monorepos, and [operation-times.md](operation-times.md) the CLI and API.

**Hardware:** virtual machines with 32 AMD EPYC vCPUs, 125 GiB of memory and one virtio disk (ext4 without a journal, `discard`),
on shared hosts. All 19 nodes and the load generator share those cores and that disk. Unmarked sets of three runs are from a freshly started machine, where each drain
followed a push benchmark. † marks a slower, long-running one, which needs 3.1–3.7 ms of CPU time per push at 4,000/s where the other needs 2.6–3.1.
Figures are measured at `20600e1`, once unless several are given; **‡ marks the earlier commit `41f4429`**. [benchmark.md](../docs/benchmark.md) has the method.

## Targets

| Measure | Target | Measured | Result |
|---|---|---|---|
| Standard drain at 4,000 pushes/s | Valid; 2× as fast as rsync, 10× as fast as lock-and-clone | 65.2 (**invalid**), 66.0 and 58.1 s; 56.3, 63.0 and 68.5 s †. Without traffic, rsync takes 20.7 s and lock-and-clone 33.7 s †‡ | Missed |
| Small repositories at peak | 300 moves/s | 111/s, invalid † | Missed |
| Large repositories at peak | 70% of the raw 3-way rate | 211 MiB/s until the last switch: 58% of the 363 MiB/s measured next † | Missed |
| Cutover delay at peak, p50 / p99 / max | 15 / 50 / 1,000 ms | In the six standard drains: p50 76–117 ms; p99 and max 241–486 ms, but 1,803 ms in the invalid one | Missed |
| Other traffic's p99 during a drain | 1.25× that without | 8.8–16× in the valid standard drains; 101× in the other | Missed |
| Push capacity with p99 ≤ 50 ms | 8,000/s | p99 57, 34 and 28 ms at 8,000/s, with no failure | Met in two runs of three |
| Server CPU per push | 3 ms | 1.9–2.0 ms at 8,000/s | Met |
| One hot repository | 1,000 pushes/s, no decay after 100,000 | 1,000/s for 140,000 pushes. In four steps, p50 was 5.3, 5.0, 5.2 and 4.8 ms, and p99 13, 26, 99 and 232 ms † | Rate met; p99 rises |
| Clone and fetch | No slower than `git http-backend` | Fetch rate 13×; a small clone is 1.8× as fast, a large one 0.8× † | Missed for the large clone |
| Durable 4 KiB volume writes, depth 32 | 10,000/s | 5,470/s; `qemu-nbd` makes 7,313/s † | Missed |
| Sequential volume writes | 40% of the raw 3-way rate | 191 MiB/s: 53% † | Met in a run of 5 s |
| Leader SIGKILL at peak | Writes stall ≤ 1 s; no client error | 0.68 s, but 1.92 s when the node restarted; no client error † | Met for the kill only |
| Silent leader failure at peak | Writes stall ≤ 3 s | 3.22 s; no client error † | Missed |

## Drain

`bin/mover bench drain --workload NAME --seed S` at 4,000 pushes/s, with their reads. Latencies are in ms, during the drain. The source then holds
no copy, but 0.3–2 GiB of logs until its next checkpoints. No tuning used `holdout` or seed 41.

| Workload, seed | Moves; GiB per replica | Last switch; drain time | Pushes within 2 s | Push p50 / p99 / p99.9 | Cutover p50 / p99 (probed moves) |
|---|---|---|---|---|---|
| `standard`, 41; the slowest of three | 3,130; 4.0 | 52.7; 66.0 s | 100%, valid | 75 / 483 / 908 | 92 / 385 (54) |
| The same; the invalid run | 3,130; 4.0 | 49.2; 65.2 s | 98.717%, **invalid** | 86 / 2,406 / 5,702 | 97 / 1,803 (53) |
| `standard`, 41; the median of three † | 3,130; about 4 | 41.4; 63.0 s | 100%, valid | 65 / 522 / 820 | 117 / 486 (47) |
| The same with `--tls` †‡ | 3,130; 3.9 | 37.4; 66.9 s | 80.4%, **invalid**; 6.4% failed | 213 / 11,256 / 19,956 | 239 / 8,366 (22) |
| `holdout`, 97 †‡ | 4,067; 3.9 | 55.0; 74.4 s | 100%, valid | 58 / 633 / 1,661 | 78 / 401 (115) |
| `small-repositories`, 11 † | 10,000; 1.7 | 89.7; 126.6 s | 98.899%, **invalid** | 153 / 2,169 / 5,943 | 128 / 4,182 (161) |
| `large-repositories`, 11 † | 4; 4.0 | 19.3; 23.9 s | 100%, valid | 39 / 164 / 268 | 50 / 157 (4) |

Before a drain, that traffic uses 16–17 cores (18–19 †), about 3 of them in the load generator.

### Drain time against push latency

[Pacing](../docs/operations-drain.md#drains) lengthens a drain to protect clients.
Lower targets make the drain slower and the p99 steadier; without pacing, some runs are invalid.
[The journal](drain-pacing.md#the-price-and-the-defaults) compares three settings. On a host that is short of CPU time, it
[reduces failures but does not keep pushes within 2 s](drain-pacing.md#a-host-that-is-short-of-cpu-time).

### Against the baseline

Three alternating pairs for each workload ‡, at 500 pushes/s, the highest rate at which the [baseline](baseline.md) has had a valid run.
Each commit used its own load generator. On `holdout` the ranges of the drain time overlap.

| Workload | Commit | Drain time, s | Valid runs | Cutover p50, ms | Longest cutover, s |
|---|---|---|---|---|---|
| `standard`, seed 41 | Baseline, `0115521` | 53.8, 53.6, 59.9 | 2 | 242, 223, 236 | 18.3 |
| | `41f4429` | 40.0, 38.2, 35.0 | 3 | 40, 22, 31 | 0.75 |
| `holdout` | Baseline | 50.3, 46.5, 55.5 | 0 | 172, 146, 135 | 23.9 |
| | `41f4429` | 60.4, 41.9, 43.9 | 3 | 17, 16, 24 | 0.12 |

### Against other tools

`bin/mover bench peers --peer batched-rsync,clone` drains the standard workload's data with [standard tools](../docs/benchmark.md#peers) †‡.
They serve no traffic, use no network and verify from the page cache.

| Method, with three verified, durable replicas | Drain time |
|---|---|
| Two-pass rsync, 32 repositories per process | 20.7 s |
| Lock, `git clone --mirror`, compare refs | 33.7 s |
| mover with `--seed 41 --push-rate 1`; the probes, volume writers and stock git clients still run | 44.2 s |

### Failures

![Push latency through a drain and a leader failure](../docs/images/drain-latency.svg)

The plot is `bin/mover bench drain --seed 5 --fault source-leader-kill --fault-delay 15s --plot FILE`. The other rows use `--fault-delay 4s` and `small-repositories`
with counts of 1,500 and 900. All run at 4,000 pushes/s, during a drain †.

| `--fault` | Longest write stall | Client errors | Pushes never sent | Push p99 / p99.9, ms |
|---|---|---|---|---|
| `source-leader-kill`, as plotted | 1.92 s, at the restart | 0 | 0 | 1,112 / 1,803 |
| `destination-leader-kill` ‡ | 1.01 s | 0 | 0 | 5,075 / 6,869 |
| `source-leader-stop` | 3.22 s | 0 | 0 | 4,874 / 6,750 |
| `rolling-restart` of all 19 nodes ‡ | 1.36 s | 0 | 0 | 1,398 / 3,580 |
| `gateway-kill`, one of two gateways | 1.11 s | 3,366 | 0 | 4,956 / 6,115 |

The loss of a gateway breaks the requests on its connections. Every one succeeded when its client retried.

### Thirty minutes of drains

`bin/mover bench soak --workload soak --duration 30m --push-rate 150`, run once ‡ on a virtual machine with 8 cores and 32 GiB, where
the launcher gives storage nodes heaps of 1 GiB. Its 80 drains made 114,982 moves, with no failed operation, client error or lost write.
Drains without a break saturate that machine, so only the trend of the latencies has meaning. Sizes are the peak of any one node.

| Minutes | 3–6 | 9–12 | 15–18 | 21–24 | 27–30 |
|---|---|---|---|---|---|
| Push p50 / p99, ms | 60 / 1,323 | 44 / 1,111 | 48 / 1,219 | 46 / 1,315 | 55 / 1,575 |
| Moves/s | 58 | 69 | 69 | 69 | 62 |
| KiB per move, which the pushes increase | 196 | 325 | 456 | 581 | 702 |
| Storage RSS, MiB | 1,190 | 1,393 | 1,403 | 1,435 | 1,408 |
| Gateway RSS, MiB | 442 | 444 | 446 | 446 | 447 |
| Directory RSS, MiB | 384 | 398 | 411 | 425 | 441 |
| Storage log, MiB | 57 | 62 | 62 | 67 | 62 |
| Unflushed replicas | 959 | 978 | 952 | 952 | 945 |

Latency, the log and the backlog show no trend, apart from a somewhat slower last tenth. The directory's RSS was still rising; a 20 s trace of its allocations found no leak.
The largest member levels off in a second run of 30 minutes with 644,274 moves (`--push-rate 20`, `--directory` in memory, 16 cores): 347 MiB in the second tenth,
and 402, 402, 405 and 405 MiB in the last four. The two smaller members were still approaching that level. That run's push p50 stayed at 7–10 ms after the first tenth.

## Push, fetch and clone

`bin/mover bench push --push-rate 8000` is open-loop and lasts 15 s. Its three runs had a p50 of 16, 9 and 6 ms.
The hot repository is `bin/mover bench push --workload hot-repository --push-rate 1000,1000,1000,1000`.

`bin/mover bench peers --peer http-backend,gitea --seconds 4`, 32 closed-loop clients †.

| | Mover, 3 replicas | `git http-backend` 2.39.5, 1 replica | Gitea 1.25.5 with SQLite, 1 replica |
|---|---|---|---|
| Pushes/s (p50 / p99 ms) | 6,715 (4.5 / 9.9) | 423 (74 / 100) | 27 (1,079 / 1,709) |
| Fetches/s (p50 / p99 ms) | 9,176 (3.0 / 14) | 724 (43 / 63) | 193 (158 / 314) |
| Clone of 48 KiB, median of 3 | 55 ms | 98 ms | 89 ms |
| Clone of 256 MiB, median of 3 | 4.49 s | 3.53 s | 3.37 s |

## Volumes

`bin/mover bench peers --peer qemu-nbd --seconds 5` †. Every write is durable. The runs are short, so mover's
figures include JIT compilation, and its sequential rate may include data that the logs hold but the images do not yet.

| fio job | Mover, 3 replicas | `qemu-nbd` 7.2, 1 replica | Raw 3-way write, per file |
|---|---|---|---|
| 4 KiB writes/s, depth 32 | 5,470 | 7,313 | |
| 4 KiB writes/s, depth 1 | 289 | 2,301 | |
| 4 KiB reads/s, depth 32 | 19,329 | 25,678 | |
| Sequential write, MiB/s | 191 | 588 | 363 |
| Sequential read, MiB/s | 1,066 | 769 | |

## Rooflines

| Disk operation, measured alone | Rate |
|---|---|
| Three durable sequential writers, in all; one direct reader | 1,040 MiB/s; 1,430 MiB/s |
| 4 KiB write and `fdatasync` | 0.15 ms |
| Create a small replica of 10 inodes, with a shared `syncfs` | 5,100/s |
| Delete it, which takes 10 discards | 1,500/s |

The bounds are approximate. They are computed from those rates, assuming that the disk does one of these things at a time and serves no traffic.

| Operation | Work | Bound | Measured | Limit now |
|---|---|---|---|---|
| Small move | 3 replicas created and 3 deleted; commits shared with other moves | 2.6 ms of disk time: 390/s | 111/s at peak | Discards and metadata writes, beside 12 logs and their checkpoints |
| Large move | Each byte is read once and written 3 times; the sweep reads it 3 more times | 280 MiB/s; 175 MiB/s with the sweep | 211; 171 MiB/s | The disk |
| Standard drain | 3,130 small moves and 3.6 GiB, with a warm cache | 8 s + 11 s + 8 s of verification | 35–40 s at 500 pushes/s ‡ | The disk |
| Push | One shared commit; 1.9 ms of server CPU and 0.5 ms of client CPU as measured | 13,300/s on 32 cores | 8,000/s | CPU time |
| Cutover | 3 sequential commits | 3 ms at the 1 ms of an idle commit | p50 16–40 ms at 500 pushes/s ‡ | Commits wait behind the drain's I/O |
| 4 KiB volume writes | One commit per batch of at most 32 | 32,000/s at 1 ms | 5,470/s | The CPU time of one commit, then page writeback |

The journal has the profiles and the designs tried for [the drain](drain-pacing.md), [cutovers](cutover.md),
[overload](overload.md), [commits](commit-path.md), [collection pauses](jvm-flags.md), [repeated drains](soak.md) and [volumes](volume-speed.md).

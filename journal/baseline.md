# Baseline

Commit `0115521703c8` (tag `baseline`) is the first build that runs the whole drain benchmark, before any
optimization. Later figures are compared with it.

Hardware: a virtual machine that ran nothing else, with 32 AMD EPYC vCPUs, 125 GiB of memory, one virtio disk
with ext4, and Linux 6.18. Its host had other tenants. All nodes and the load generator share the machine
and the disk.

Command: `bin/mover bench drain --push-rate N` (standard workload, seed 1), one run per rate, in this order.

| Pushes/s | 2,000 | 1,000 | 500 |
|---|---|---|---|
| Verdict | INVALID | INVALID | INVALID |
| Pushes within 2 s (99.9% required) | 98.950% | 83.833% | 99.187% |
| Drain time | 72.50 s | 81.89 s | 56.69 s |
| Last switch of 3,130 moves | 61.42 s | 71.49 s | 46.31 s |
| Push p50 / p99 without a drain | 9.2 / 41.7 ms | 8.7 / 95.6 ms | 8.9 / 94.3 ms |
| Push p50 / p99 / max during the drain | 217 / 2,038 / 3,951 ms | 232 / 13,099 / 15,106 ms | 158 / 1,648 / 3,705 ms |
| Failed pushes | 0 | 2,554 | 0 |
| Cutover delay p50 / p99 / max | 397 / 1,361 / 24,970 ms | 346 / 1,152 / 1,296 ms | 296 / 905 / 1,022 ms |
| Probed moves | 119 | 161 | 161 |
| Server CPU per push without a drain, reads included | 5.43 ms | 7.54 ms | 8.67 ms |
| Cores in use during the drain | 22.3 | 19.4 | 18.3 |
| Writes lost | 0 of 663,698 | 0 of 571,100 | 0 of 502,897 |
| Time that the vCPUs waited for the host, summed over the run | 83 s | 215 s | 236 s |

The plan was to bisect for the highest valid rate, on the assumption that the baseline is limited by CPU.
That assumption was wrong: none of these runs is valid, a third of the cores is idle, and a drain raises the
median push latency about twentyfold at every rate.

Later runs, on two other machines of the same type, were valid:

| Pushes/s | Drain time | Pushes within 2 s | Push p50 / p99 | Cutover delay p50 / p99 / max |
|---|---|---|---|---|
| 200 | 32.98 s | 100% | 99 / 853 ms | 164 / 780 / 2,403 ms |
| 500 | 52.02 s | 99.988% | 142 / 1,248 ms | 248 / 936 / 1,218 ms |
| 500 | 47.22 s | 100% | 125 / 717 ms | 227 / 1,112 / 3,407 ms |

The baseline's rate is therefore 500 pushes/s, valid in two runs of three.

## The raw reference rate

Commit `e9de712` measured a raw 3-way copy with `dd`, in 64 MiB segments buffered in `/dev/shm`. It reached
136 MiB/s per replica, whereas fio wrote three files at about 1,000 MiB/s each. The cause was not found. So
low a reference would overstate mover's share of the disk's rate, so the reference is now fio's 3-way write,
which reads nothing and is an upper bound for a copy.

## Compared with `6a2d335`

Three alternating pairs for each workload, at 500 pushes/s. [The manual](one-host-runs.md#against-the-baseline) has the current comparison, on another machine.

| Workload | Commit | Drain time, s | Valid runs | Cutover p50, ms |
|---|---|---|---|---|
| `standard`, seed 23 | Baseline, `0115521` | 49.1, 50.0; one run failed on a contended host | 0 | 225, 278 |
| | `6a2d335` | 29.8, 29.4, 43.1 | 3 | 36, 28, 32 |
| `holdout` | Baseline | 60.7, 66.0, 51.8 | 0 | 186, 205, 135 |
| | `6a2d335` | 45.8, 47.8, 49.8 | 3 | 20, 20, 25 |

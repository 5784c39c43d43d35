# Where the time of a drain goes

One run of commit `7eab2101`. **It is not full size, and it was invalid:** only 90.4% of the pushes took at most 2 s, and 7,104 of 478,977 failed. None of 977,944 acknowledged writes was lost.

The traffic was the full 4,000 pushes/s, with sweeps running. The source had 437 resources and 6.4 GiB, against about 36,500 and 3 TB in production, and there were 4 namespaces, not 60.
No separate machines were available. The 12 machines were network namespaces on one host with 32 cores and **one shared disk**, with TLS and source links of 1 Gbit/s. The whole `fleet` workload did not finish there (see below).

| Question | Measured |
|---|---|
| Until the source was empty | **119.5 s** |
| Limit, calculated | **32 s**, so the run took 3.7 times that. The links need 19 s (6,573 MiB at 342 MiB/s). The disk needs 24 s for one read at 1,461 MiB/s and three writes at 1,019 MiB/s, and the traffic alone writes 263 MiB/s, 26% of that rate |
| **Phase** | **Seconds until half / 90% / all had finished; the tail** |
| Moves: queue | 33.1 / 68.1 / 86.3; 18.2 |
| Moves: copy and verification | 35.8 / 79.0 / 97.8; 18.8 |
| Moves: cutover | 36.2 / 79.2 / 97.9; 18.7 |
| Moves: deletion of the old copy | 61.6 / 101.0 / 119.4; 18.4 |
| The three source machines: 99% of their bytes sent | 74.9, 85.8 and 89.8. Three are too few for a 90% mark |
| The three destination namespaces: last switch | 89.5, 89.6 and 97.9 |
| The three source machines: empty | 119.4, 119.5 and 119.5 |
| **Request** | **Median / p99 in ms, before → during the drain** |
| Push | 16 / 313 → 164 / 7,246 |
| Ref listing | 3 / 202 → 46 / 3,412 |
| Fetch | 6 / 273 → 90 / 5,263 |
| Volume write | 13 / 67 → 72 / 1,640 |
| Cutover delay, 44 moves | 142 / 2,482 |
| **Until 90% had switched** | **Each source; each destination; each gateway.** These overlap |
| Computing | 0.5–1.1; 4.0–4.1; 2.3–2.5 cores. The host was 15% idle, and a destination had 20 runnable threads for its 4 cores |
| Sending | 29–32 MiB/s, 27% of the link; 83–85 MiB/s; 31 MiB/s |
| On disk: samples with a thread in uninterruptible sleep | 90–91%; 99–100%; 8–11%. The disk was busy for 98% of the time, also before the drain. It read 556 and wrote 489 MiB/s |
| Only waiting: no thread runnable or on disk | At most 1% for each. The directory's machines: 19–36% |
| What copying threads waited for, in the larger run | Source: the scheduler's disk rate 80%, a commit 9%, the disk itself 5%, the uplink rate 4%. Destination: the scheduler's disk rate 88%, another node 7%, the disk itself 3% |
| Why the last were last | They waited for others; no fault occurred and no machine was slower. The last six moves had only 7–12 MiB each, left the queue after 63–78 s, and then took 16–30 s. The last switch preceded the empty source by 21 s |

## What stands in the way

The shared disk. The traffic's logs alone keep it busy, with 1,400 flushes a second, so the [scheduler](background-scheduler.md) holds the copies back while the links are three quarters idle. Pushes still miss their target.
That disk read 43 GiB until the 90% mark for 6.4 GiB of resources; which work read them was not measured, and is the first thing to examine. On [separate machines](earlier-figures.md#the-reference-drain) the limit may be another one. Nothing was tuned.

## The larger run, which failed

The whole `fleet` workload (11.3 GiB) ran with a thread dump of each storage node every 3 s. After 135 s a dump crashed one JVM (SIGSEGV in `Thread.dump_to_file`, Temurin 25.0.3), and the 69 GiB file system later filled.
The table's row on copying threads counts 4,700 stacks from before that crash. The dumps slowed that run, so none of its times is used.

## Method

The two scripts are in commit `3544b871`. The fleet benchmark now prints this table itself; [later runs](drain-cases.md) use it.

```sh
jq '(.repositories[], .volumes[] | select(.placement == "SOURCE") | .count) |= (. / 2 | ceil)' bench/workloads/fleet.json >half.json
sudo python3 journal/drain-time-sampler.py OUTPUT bench/fleet/one-host.sh --directory DATA --workload half.json --push-rate 4000 --link-rate 1gbit
python3 journal/drain-time-report.py OUTPUT DEVICE
```

`DATA` was journaled ext4 on a loop device with direct I/O, and fio measured its rates with 2 GiB in blocks of 1 MiB. The sampler reads `/proc` up to four times a second, and the moves' times from the API. Its own load was not measured.

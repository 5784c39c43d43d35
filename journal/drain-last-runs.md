# The drain of 0.4.0 beside 0.3.0

These runs answer the last question of [the hard cases](drain-cases.md). The servers were `10416a36`, with the start-up cache of `MOVER_STARTUP_CACHE=server`; 0.3.0 has only its default cache.
Every figure is measured, in one run unless stated. No read-back found a lost write. The virtual machines share their hosts, and send through a user-space tunnel that uses their own cores.

## Full size

`--case full-size` with git/git: 37,374 resources and 12.2 GiB leave one of 60 namespaces, each of which has its 36,500 resources, under 4,000 pushes/s and back-to-back sweeps.
It had 73 machines: 3 sources with 8 cores and journaled ext4 without `discard`, 59 destinations with 3, 3 directory hosts with 4, 4 gateways with 7 and 4 clients with 8.
One source machine lost 68% of its processor time in the first 40 s, and was replaced before the import. The set then lost 2%, **less than in any earlier run, which is part of the gain.**

| Question | Measured |
|---|---|
| Until the source was empty | **38.4 s, valid.** The target is 30 s. 0.3.0 took 169 s on other machines, with lighter traffic |
| Limit, calculated | **6.3 s**: 12.2 GiB at the uplinks' measured 1,998 MiB/s, less half of the clients' use. **The run took 6.1 times that.** The disks' bytes need 1.9 s; their operations have no known limit |
| **Phase** | **Seconds until half / 90% / all had finished; the tail** |
| Moves: started | 22.1 / 30.9 / 32.9; 2.0 |
| The 35 moves from 64 MiB, with 6.8 GiB: switched | 8.8 / 14.0 / 14.3; 0.3 |
| The 506 of 1–64 MiB, with 4.9 GiB | 15.0 / 15.9 / 29.6; 13.7 |
| The 36,833 below 1 MiB, with 0.9 GiB | 22.9 / 32.0 / 34.2; 2.2 |
| The 59 destinations: last switch | 33.1 / 33.3 / 34.2; 1.0 |
| Old copies deleted | 24.9 / 32.6 / 38.3; 5.7 |
| **Request** | **Median / p99 in ms, before → during** |
| Push: the source's; the others' | 17 / 37 → 20 / **106**; 15 / 469 → 16 / 119 |
| Read: the source's; the others' | 12 / 43 → 15 / 83; 7 / 158 → 8 / 64 |
| Volume write | 8 / 18 → 9 / **67** |
| Cutover delay, 102 moves | 7.2 / **70** |
| **Until 90% had switched** | **Each source; each destination; each directory host** |
| Computing | 3.4 of 8 cores; 0.9 of 3; 1.2 of 4. Before the drain 1.2; 0.4; 0.3 |
| Sending | 141 MiB/s, 21% of the link; 16 MiB/s; 5 MiB/s |
| On disk | Busy 55%, with 5,300 reads and 1,900 writes a second; 11%; 5% |
| Time with a thread waiting for a processor; for the disk | 28%, 14%; 29%, 3%; 17%, 1% |
| What moves waited for | 1,230 ran at once. A small one was queued for 22 s at the median, moved in 0.9 s, and was deleted 1.9 s later |
| Why the last were last | They were tiny, and had been queued for 31–33 s. The last three deletions were of copies that had moved to one namespace, and waited 4–5 s |

In the 20 s before the drain, 404 of the other namespaces' 71,308 pushes took over 2 s; none did during it. Two destinations had a thread waiting for a processor 85% of the time. The cause was not examined.

### What stands in the way

- **The bytes and the small moves still mostly run one after the other.** Nearly all bytes had moved after 16 s, at about 700 MiB/s, and half of the small moves only after 23 s. Both draw on the source's limit for its clients.
- **The small moves then run at about 1,600 a second.** No machine is saturated. They cost [14–26 ms of CPU time each](small-move-start.md), with a flat profile.
  The drain took about 210 CPU seconds on the sources, which have 20 free cores, so they alone need over 10 s (calculated). Twice the links' limit would keep them over 80% busy, which their clients would notice: it needs a cheaper small move, and not only better scheduling.
- **Clients' p99 misses its bound** of twice the earlier value plus 10 ms: 106 against 84 ms for pushes, and 67 against 46 for volume writes. The changes that admit small moves sooner [raised it on one host](small-move-start.md). They were not run alone on separate machines.

## A quarter of the size, alternately

`--case quarter-size`: 9,346 resources and 4.6 GiB, with 6 destinations, on one set of 16 machines that lost 2–4% of their processor time in the five runs where that was noted. The limit was about 3 s. All six runs were valid.

| In the order of the runs | 0.3.0 | 0.4.0 | 0.3.0 | 0.4.0 | 0.3.0 | 0.4.0 |
|---|---|---|---|---|---|---|
| Until empty, s | 46.3 | **24.8** | 62.9 | **31.2** | 96.8 | **32.2** |
| The source's push p99, before → during, ms | 36 → 162 | 215 → 221 | 272 → 305 | 30 → 196 | 140 → 247 | 39 → 132 |

Each pair differs by 1.9 to 3.0 times. Both versions became slower from run to run; the cause was not examined.

## The hard cases, on the same machines

Each pair ran on one set of machines, which lost 3–10% of their processor time: 3 sources with 6 cores, and 6 destinations with 6 or, for the first three cases, 12 with 4.

| Case | Until empty, s: 0.3.0; 0.4.0 | Limit, s | Half / 90% / all switched; deleted, in 0.4.0 | The source's push p99, ms: 0.3.0; 0.4.0 | Source reads per byte; CPU s/GiB |
|---|---|---|---|---|---|
| `uncapped` | 64.0, invalid; **36.4** | 8.6 | 10 / 24 / 34; 12 / 28 / 36 | 68 → 1,318; 48 → 196 | 1.65 → 1.35; 80 → 37 |
| `slow-member` | 66.4, invalid; **36.3** | 8.2 | 9 / 25 / 31; 10 / 30 / 36 | 161 → 14,524; 36 → 135 | 1.62 → 1.31; 79 → 33 |
| `distant` | 52.5, invalid; **32.9** | 10.0 | 11 / 23 / 30; 13 / 25 / 33 | 197 → 1,884; 123 → 306 | 1.61 → 1.33; 71 → 34 |
| `slow-disk` | 59.0, invalid; **45.8** | 31.2 | 20 / 35 / 45; 20 / 37 / 46 | 129 → 1,494; 95 → 146 | 1.61 → 1.37; 71 → 30 |
| `small-resources` | 248.5; **118.6** | 118 without the clients' share | 67 / 107 / 117; 68 / 108 / 119 | 282 → 257; 50 → 105 | 1.43 → 1.45; 242 → 143 |
| `busy-volumes` | 48.8, invalid; **45.9** | 34.6 | 22 / 43 / 44; 22 / 43 / 46 | 44 → 97; 56 → 162. Volume writes 29 → 1,644; 34 → 100 | 3.98 → 1.95; 58 → 42 |
| `full-source-short` | 8.5; 7.2, **both invalid** | 0.6 | 2 / 5 / 7; 2 / 6 / 7 | The longest volume write took 10.5; 6.7 s | 1.73 → 1.60; 100 → 61 |
| 400 Mbit/s | Not run; **102.5** | 87.4 | 32 / 70 / 102; 33 / 72 / 102 | 92 → 131 | 1.32; 55 |

| Case, in 0.4.0 until 90% had switched | A source: cores; MiB/s sent; disk busy; waiting for the disk | A destination: cores; waiting for a processor | Why the last were last |
|---|---|---|---|
| `uncapped` | 1.4; 158; 37%; 12% | 1.5 of 4; 47% | A volume of 730 MiB took 27 s to move, and 9 s to check and delete |
| `slow-member` | 1.1; 146; 24%; 6% | 1.4 of 4; 44% | The same volume: 30 s and 6 s |
| `distant` | 1.3; 163; 35%; 10% | 1.5 of 4; 55% | The same volume: 27 s and 5 s |
| `slow-disk` | 1.0; 94; reading 115 of 125 MiB/s; 20% | 1.7 of 6; 26% | They were queued for the disk until 41 s |
| `small-resources` | 1.6; 28; 2,470 of 3,000 reads a second; 28% | 1.7 of 6; 21% | They were queued for the disk until 112 s |
| `busy-volumes` | 1.3; 84, on links of 119, 119 and 60; 34%; 11% | 1.9 of 6; 26% | A busy volume of 648 MiB moved throughout |
| `full-source-short` | 0.9; 57; 20%; 5% | 2.0 of 6; 30% | Large repositories began after 2.2 s, behind the held resources |

| Target | Result | What stands in the way |
|---|---|---|
| 70% of uncapped links; twice rsync | **23%**; 0.92 times direct rsync (33.6 s) and 0.70 times relayed (25.5 s) | [The destinations' processors](critical-moves.md#what-stands-in-the-way). rsync neither encrypts, reads back nor deletes, and ran without traffic |
| One slow member: 1.15 times | Met: the last switch after 30.9 s against 33.8 | |
| 25 ms: 1.2 times | Met: 32.9 s against 36.4. A second run took 35.2 s, beside rsync's 32.9 s directly and 24.1 s relayed | |
| `slow-disk`: 1.4 times the limit | **1.47** | The disk is never idle, and [a written volume is read three times](ageing-source.md) |
| `small-resources`, `busy-volumes`: 1.4 times | Met: 1.00 and 1.33 | The first limit assumes 8 operations per copy and counts reads and writes together. The disks limit them apart, so it is not a true minimum |
| A full source: others unaffected, the busiest writable in 5 s | The others' push p99 went from 207 to 266 ms. Writes waited up to **6.7 s** | A resource is writable only once it has moved. The case cannot be valid, since the source refuses writes before the request: 299 attempts failed, against 923 with 0.3.0 |
| 79% of 400 Mbit/s links, at most 1.15 sent per byte | Met: 79.5% and 1.10 | |
| p99 within twice the earlier value plus 10 ms | Met for `slow-disk`, `small-resources` and 400 Mbit/s. **Missed** in the others | [Not attributed](ageing-source.md#clients-latency); other namespaces slow as much |

With silent partitions of the source's leader, a destination's leader and a relay, 5 s each, the 400 Mbit/s drain took 106.7 s and was valid. No attempt failed, and the slowest writes took 426, 396 and 273 ms.

Mistakes: the cluster for push capacity was given back before its second result had been read, so no sustained rate was found at 60 namespaces. `uncapped` was not rerun with 59 destinations.

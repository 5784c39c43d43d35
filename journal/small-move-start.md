# The slow start of a drain, and the cost of a tiny copy

## Problem

The best full-size drain took 49 s against a target of 30, and [its account](small-move-rate.md#what-stands-in-the-way) blamed a slow start of 9 s and a deletion of 2,000 copies a second.
This entry examines the coordinator's log, the metrics and the `perf` samples of that run (`ecc26530`, "the valid run") and of the one with a slow source (`976d6da5`, "the slow run"). Each is **one run** on separate machines.

## What the start waited for

Neither the listing nor the sizes: the first move began after 0.6 s, and the queue was never empty.

| Second of the valid run | Moves at once | Ended a second | Cause |
|---|---|---|---|
| 0–3 | 4 to 74 | 0–33 | The window starts at 3 and doubles every 750 ms. The first moves took 1.3 s, with new connections |
| 4–8 | 178 to 398 | 61–224 | The window hardly grew. In the slow run it stayed near 184 from second 8 to 14, with 20–60 moves a second |
| 5–33 | 2,048 from second 12 | 180–2,850 | Both followers' work waited in the clients' limit all of the time, at 2.3 of 8 cores |

| Cause | Evidence | Change |
|---|---|---|
| The clients' limit charged a tiny snapshot, check or unlink like 512 KiB of pieces | By `perf`, a snapshot cost a follower 0.6 ms and a check 0.75 ms, but 512 KiB of pieces 2.2–3.6 ms with the tunnel. Snapshots took about three quarters of the limit (calculated) | They are charged 128 KiB. A restore, with its syncs, stays at 512 KiB |
| Moves of 448 KiB to 1 MiB went before all runs, and set the window's median | They need pieces, which wait up to a second longer than small work in that limit. The median was 0.4–1.9 s against a target of 0.9 | They get a quarter of the window, and their durations count only in a round without a run |
| Up to 128 moves of 1–16 MiB outlasted a reduction of the window | By reading, and the slow run's 184 moves of which few ended. A round needed as many ends as moves ran | They take at most half of the window from the runs |
| Bulk moves lengthened every run, which the window took for its own queue | A later run with 12 destinations (`6ea5263a`, with only the lower charge and the larger start): runs took 0.27–0.44 s at any length, against a target of 0.3. The window stayed at 60–115 until the bulk moves ended, after 18 of 28 s | Beside a bulk move the target is at least 0.9 s, as with 59 destinations |
| The first moves are slow for each destination separately | 59 destinations shared 3 moves | One move for every four destinations, at most 24. That saves 1.7 s of doublings (calculated) |
| A slow follower held batches | In the slow run 3,989 moves took over 8 s. They were 11% of the moves and 66% of the window's time. One follower lost 52% of its processor time; that it was their sender is inferred | A follower begins no read after 0.5 s, and the other continues the batch |
| A sweep looked up 16 pages of 2,000 records at once | With 2.1 million records, the busiest directory host used 2.35 of 4 cores during the moves and had a waiting thread 49% of the time. The other two used 0.6 and 1.1 | One page at a time while 16 moves are open |

Options for the slow follower:

| Option | Assessment |
|---|---|
| Let `SenderSelector` learn it | Already there. Each of 59 destinations has its own, gets a batch every 2 s, and forgets in 2 s |
| Repeat a late request at the other follower | Doubles the reads just when both disks are at their limit |
| Abandon the call | Costs a handshake, and the sender reads on until a write fails |
| **A time limit that the sender applies** | No read is repeated. Equally slow followers take turns, at one call for each 0.5 s. A follower that hangs still costs 3 s, and a stopped one its call's timeout |

## The cost of a tiny copy

A repository of one 4 KiB file has 7 files and 4 directories. Figures are for one member, by `strace` and a CPU profile of a third drain of 2,500 with cold file contents, on a shared host. The profiler adds to the times.

| Step on the source | System calls | Of them | CPU µs at `976d6da5` |
|---|---|---|---|
| Rename into quarantine, and opening the store again | 19 | 1 rename, 1 file read | 285 |
| Stamp | 28, from 48 | 4 listings | 180 |
| Check of the state, the refs, the packs' sizes and `config` | 37 | 4 files read | 330 |
| Last comparison | 62, from 82 | 2 renames, 4 listings, 7 leases | 350 |
| Unlink | 25 | 7 `lstat`, 7 `unlink`, 4 `rmdir` | 490 |
| Calls, the log, admissions, sending the snapshot, collection | About 20 | Per batch of up to 256: 3 directory syncs and 1 for the tombstones | 870 |

Each copy has two commands in the source's log and one in the directory's, in entries that a batch shares. A destination member spends 1,000 µs on the restore and 750 on the read-back.
The directory's apply thread spends 250 µs on a move's four commands, of which RocksDB takes half.

**The profile is flat.** The largest items are `unlink` (228 µs), the cold reads (about 190), `rmdir` (142) and `rename` (131), and none of these can go.

| Option | Result |
|---|---|
| **List with `getdents64`, and `statx` relative to the directory** | A warm traversal takes 35, 39 and 43 µs instead of 63, 58 and 62 (alternating). A source member makes 193 system calls for each copy instead of 247 (one run each, with other changes between them). That is 2–5% of its CPU time |
| More threads, or several quarantine directories | Not built. In the valid run, renames held their locks about a fifth of the time, and spinning on them took under 3% of the samples. The hosts were 70% busy, with a waiting thread 45% of the time |
| One rename for a batch of checked copies | Saves one of three renames, 2% of the CPU time, for a new state after a crash |
| `O_NOATIME` | Access times take 1.2% of a source's samples and 2.6% of a destination's. It needs a second way to open every file, and the file's owner |
| Compare directories' change times instead of listing them again | About 2% (estimated), for a weaker guard |
| Fewer files | [Each has a reason](move-batches.md#design), and existing data would not gain |

## What the changes to scheduling gain

**No gain is measured yet.** They aim at hosts that waited, which needs separate machines, and none was timed by itself.
On one dedicated host with 32 cores, `a9518944` ran alternately with the same tree without them: `uncapped-short` with 6,000 more tiny repositories, 3 destinations, and no start-up cache. All six runs were valid.

| Measured | Without | With |
|---|---|---|
| Until empty, s | 25.7, 22.8, 25.7 | 25.8, 22.0, 26.4 |
| Half had switched, s | 18.0, 16.4, 17.1 | 19.0, 14.7, 17.8 |
| Moves at once | 235, 255, 279 | 287, 342, 389 |
| Push p99 of the source, ms, from about 20 before the drain | 140, 87, 76 | **189, 115, 148** |
| Of the other namespaces | 75, 95, 56 | **142, 139, 71** |
| CPU ms for each resource, with the bytes | 35.8, 34.3, 35.6 | 35.6, 33.2, 35.1 |

That host was 69–79% busy, with a waiting thread half of the time, so more concurrent moves only cost the clients. Which change does so was not isolated; the window beside bulk moves and the lower charge are the candidates.
With the lower charge alone, the source's p99 did not rise in the run with 12 destinations.

Sent pieces have since been discounted eightfold in the same limit, for slow links. A sent MiB is thus charged about like one snapshot, although it took 7 to 12 times the processor time here. The two were not calibrated together.

## What stands in the way

| Target | Latest measurement | Obstacle |
|---|---|---|
| Full size in 30 s | 49 s, before these changes | Deletion takes a member 2.5 ms for each copy, so 37,000 need 12 s of all 8 cores (calculated). They must overlap the moves, which the clients' limit decides |
| 14 ms for a tiny repository | 26.4, 15.1 and **14.2 ms** in three successive drains of 2,500 by the same processes (shared host, one run, without the compilers): 6.2 on the source, 5.9 on the destination, 2.1 elsewhere | Code that is not yet compiled, and the kernel's work for 11 inodes on six members. `cost-tiny-repositories` was not run |
| 14 ms for a tiny volume | 93, 65, 43 and **41 ms** in four successive drains of 400 (`976d6da5`, shared host, with a profiler) | So few share little and compile little, so this is an upper bound. The profile is flat: 1.3 ms for a member's check, 0.8 for its read-back. `cost-tiny-volumes` was not run |
| `small-resources` in 1.4 times the limit, 165 s | 151 and 186 s, before these changes | 8.2 reads for each copy, of 4 directories and 4 files that the guard compares. The sender reads two more. Not run again |

Discarding a diverged volume with 5,000 foreign files of one byte takes 56 s. By reading, its fingerprint hashes a whole padded group for each. It is unchanged, because a pending `Resolve` stores that fingerprint.

## Wrong guesses

- **That the start was idle for 9 s.** It was for 3. Then the source sent bytes at its clients' limit, and the window failed to grow.
- **That the lock on renames bounds deletion.** Three renames for each copy, at 2,300 copies a second, suggested a convoy. The samples show none.
- **That system calls were the cost.** A fifth fewer saved a few percent, because the cheap ones went.
- **That 20 nodes fit beside other work with default heaps.** On busy processors they and their data grew to about 90 GB, and the run was lost.

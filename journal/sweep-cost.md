# The sweep's cost for each small copy

## Problem

In 0.3.0 a source member listed each old copy seven times and scanned its refs three times. The sweep of a tiny repository took 18 ms of CPU time
(11 on the source's three members), and 37,000 copies went at 220 a second. The aim was 2,000 a second. **It is not reached.** [Later work](reclaim-pipeline.md) found what serialized it.

## Changes

1. [One read-back, and no walk](single-checks.md). The destination's share fell from 4.9 to 3.6 and then 2.9 ms, and its reads from 144 to 72 KiB (measured, one run each).
2. One listing serves the stamp and the search for foreign files, and one scan the digest and the comparison of refs. A second listing serves the last comparison, the test for writers and the unlink.
3. Up to 256 inspections share a call to each member, and 32 threads on each node. A batch had its own threads before, and hundreds queued for the kernel's lock on renames between directories.
   The read-backs share one connection. Log entries and syncs were already shared by whatever is concurrent.

Changes 2 and 3 were measured only together: 3,000 repositories of one 4 KiB file, whose old copies all became eligible at once. Six members shared one ext4 loop device with `discard`, on an
otherwise idle host with 32 cores. The builds ran alternately. Figures other than the time are for one repository, summed over all nodes.

| Measured | Before, 48bbcd71 | After, 31055544 |
|---|---|---|
| Seconds until empty | 25.6, 14.2, 25.2 | 12.3, 11.7, 30.4 |
| CPU ms on the source | 13.0, 11.5, 12.3 | 8.2, 8.3, 10.5 |
| CPU ms in all | 20.5, 17.8, 19.7 | 13.9, 13.9, 21.6 |
| Device writes | 12.4, 8.9, 11.5 | 5.9, 6.5, 20.5 |
| Discards | 27, 25, 27 | 17, 17, 19 |
| Flushes | 3.7, 2.3, 3.8 | 1.2, 1.3, 2.1 |

In the third run afterwards, the destination was still writing replicas during the sweep, presumably for a member that the moves had left out. On a busy host, single runs with 1,500 repositories gave the source
10.9 ms for 3544b871 and 5.7 to 6.6 ms afterwards, but also fewer discards for 3544b871: 4 against 7 to 14. System calls were not counted, because `strace` slowed the nodes too much.

## Order and batch size

A script unlinked copies of the same layout from a journaled ext4 loop device that held 20,000, with one sync for each batch (measured, one run each).

| For each copy | Writes | Discards |
|---|---|---|
| Random copies, 16 for each `syncfs` | 2.57 | 2.36 |
| Random copies, 16 for each `fsync` of the parent | 1.17 | 1.91 |
| Random copies, 256 for each `fsync` | 1.05 | 1.24 |
| The same, each batch sorted by inode | 1.06 | 1.25 |
| Adjacent copies, 256 for each `fsync` | 0.12 | 0.66 |

So the unlink now uses `fsync`, and does not sort: a batch of random copies has almost no neighbours. The gain needs the drain to *move* resources in the source's disk order, which was not tried.
The script's counts of reads were invalid, because the cache survived its remount.

## Repeated and needless work

On separate machines, idle volumes were read twice on both sides. The sweep beside the drain was suspected, but the logs showed two changes of the source's leader and a destination member that was still copying.
A member's check now leaves a stamp for the next attempt, and a large read-back starts only when every member has a replica. A change of leader still repeats a read-back that had begun.

Under traffic, most of a source's writes were flushes of repositories that clients had changed. While a member is deleting copies, it now leaves old repositories to the sweep or the next checkpoint.
Neither gain has been measured.

## What stands in the way

About 250 copies a second, with one destination. That allows 256 procedures at once, so each takes about a second: three batched rounds, two commits and the directory's entry. In the one thread dump with today's
scheduler, all were waiting for the destination's read-back, which queued for three admissions for each repository. Next: one admission for a small replica, and a profile with several destinations.
On the source, `unlink`, `rmdir` and `rename` are a quarter of the CPU time; fewer need a layout with fewer files.

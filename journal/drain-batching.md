# Batching a drain, and sharing the disk with clients

[drain-speed.md](drain-speed.md) ends with 50 concurrent moves of 0.7 s each and no gain over the baseline. This entry
continues from there. Figures are measured in single runs unless stated. "Shared" means 14 or 30 cores of a 32-core virtual
machine at a load average of 70–260, whose disk also served other jobs, so differences below 20% mean nothing.

## The file system alone

A C program created and deleted 6,000 imitations of a small replica: 4 directories and 6 files, 51 KiB. The disk is virtio,
with ext4, no journal, `discard` and `mq-deadline`.

| Operation | Threads | Replicas/s | Device requests per replica |
|---|---|---|---|
| Create, fsync each of the 10 paths | 150 | 2,627 | 25.8 writes |
| Create, share one `syncfs` | 150; 600 | 4,029; 5,103 | 0.8; 0.4 writes |
| Delete | 3; 8; 48; 192 | 738; 1,010; 1,521; 1,272 | 10 discards |

Creation is cheap when many replicas share a sync. Deletion is not: every inode with a block is one synchronous discard, they
never merge, and the device does at most 15,000 a second. Freeing 1 GiB takes it another 0.2 s.

## Changes

The first five rows were applied together. On 14 shared cores at 500 pushes/s, 2,000 small repositories went from 42.6 to
26.0 s, with those cores saturated both times. Where the last column gives a profile, it is the cost before the change, since
the changes were not timed one by one.

| Change | Evidence |
|---|---|
| A coordinator combines its directory commands into one entry per 25 ms | The directory used 31 ms of CPU per move and the coordinator 15 ms |
| An old repository copy is verified at its flushed version and deleted without a flush | Flushes, those of checkpoints included, were 14 of the 51 CPU-seconds of file work, and each adds 3–6 discards to the 10 |
| A snapshot of up to 448 KiB is one call instead of three, and is checked from memory | The connectivity check was 28% of a restore |
| A sweep's inspections share one call per member | 8 calls per move became 2 and a share of the batches |
| 256 concurrent moves: 50 large ones, largest first, and small ones, smallest first | With the largest first, nothing was deleted until the bulk transfers had ended |
| One bulk transfer of 1 MiB in flight per node, and `syncfs` rounds aligned on the clock | During bulk copies the device completed only 56 flushes a second, because `mq-deadline` sorted the log's writes behind 2 MiB ones. Standard drain at 1,500 pushes/s: push p99 2,533 → 1,195 ms, invalid → valid, time 37 → 39 s |
| Slow start, and large files truncated in 16 MiB steps | The plot had two plateaus with a push p50 of 0.4–1.2 s: the first 2 s of the drain, and 3 s in its middle that we attributed to discards |
| Checkpoints at 512 MiB instead of 192, spread over up to 20 s | At 4,000 pushes/s a dedicated machine wrote 20,000 requests a second with only 40 moves/s in progress. A flush costs about the same for one push as for fifty |

The last row amortizes work and also defers it, so a short drain meets fewer checkpoints than before. Each member's first
checkpoint comes at a random 25–100% of the size, which keeps some inside every run, and the 30-minute run has them all.
It first had no bound: a bulk import of packs under 1 MiB could fill the heap while a paced checkpoint ran. Review found that,
and a 300 MiB heap reproduced it.

Deleting an unflushed copy was rejected earlier because a DIVERGED copy would lack its last writes. The store now survives the
rename into quarantine with those writes in memory, and flushes them if the copy diverged. The first version halted all three
source nodes: packs are compared by identity, and the renamed store had two objects for each. With the default retention of an
hour a checkpoint flushes the copy first, so only short retentions gain.

## Failed or rejected

| Idea | Result |
|---|---|
| Real-time I/O priority for the log's threads (`ionice -c1` on a running cluster) | Push p50 stayed at 20–50 ms, and the drain took 49 s at 2,000 pushes/s against 39 s at 1,500. `mq-deadline` dispatches no other request while one of a higher class is in flight, and twelve logs nearly always have one |
| Choosing `syncfs` by the number of waiting paths, then by a plain rate limit | Both left hundreds of single fsyncs a second. The node now stays with `syncfs` for a second after the limit is exceeded |
| 12 unlinking threads per node instead of 6 | No more discards per second: 5,500–9,900 with 6, and 5,500–6,800 with 12, which is the current value |
| One sync per restore instead of two | Not built. It needs a state record that may be ahead of its files, and then a missing pack is either a crash or a modification |
| Low CPU priority for the drain's threads | Not built. A descheduled thread delays every safepoint of its JVM |
| A node-wide `config` behind a symbolic link | Not built. It saves one discard in ten, and `git config` in one replica would alter all |

**Wrong guesses.** That the two sync barriers limited the drain: they are latency, which concurrency hides. That shared rounds
would reach the 0.8 writes per replica of the C program: a block trace shows about 12,000 metadata writes a second at 170 moves/s,
with 72% of them going to blocks that were written more than once in three seconds. Twelve processes allocate, rename and delete
in one aged file system, and each read updates an access time.

Two attempts to time commits alternately on a separate machine failed. In one, its vCPUs waited 1,600–2,000 s per run for the host
and no drain ended within the 70 s limit. In the other, failed runs kept their data and filled the disk. Its first pair, at 4,000
pushes/s, had 648 of 3,130 copies left after 70 s without the first five changes, and took 61.5 s with them; both were invalid.

## What the final measurements found

| Run | Finding | Change |
|---|---|---|
| Standard drain at 4,000 pushes/s: 48.0 s and valid on the shared host, but without a read-back; then 83.2 s and invalid on the same machine when it was quiet | In the second, the device's flushes slowed to 8–10 ms after the first 10 GB. Pushes and listings to the source's repositories waited up to 17 s | A likely cause, not confirmed from that run: a majority without the destination's leader could end a bulk copy, and clients then waited for the leader's restore. The copy now waits for the leader |
| `mixed`, which no tuning had used, against the baseline: medians of 62.6 and 51.2 s, a loss | The moves ended 15 s sooner, but the sweep took 32–42 s more. Truncation in 16 MiB steps used a file's logical size, so each sparse 32 GiB volume took 2,048 steps | At most 32 steps. Three new pairs gave medians of 34.7 and 60.7 s |
| 35,000 repositories drained 90 s after their import, beside 187 JVMs | Each retired copy that had never been flushed got a thread, which then waited for the spaced `syncfs` rounds. The host ran out of threads and two members halted | A pool of 128 threads |

At this point nothing slowed a drain when client latency rose ([drain-pacing.md](drain-pacing.md)), and cutovers of repositories with
100,000 refs had taken 1.7 s and, under overload, 12.8 s ([cutover.md](cutover.md)). A sweep still waits for its
unlinks before the next may start, and a large copy's verification delays a whole sweep.

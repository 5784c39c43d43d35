# Small moves in lockstep

At full size `ff5981f7` switched about 750 small resources a second, and the [target](drain-cases.md) needs over 2,000. The destinations' processors were the busiest resource.
Figures are measured, per repository of one 4 KiB file, as sums over a role's processes, without traffic and with each member on a journaled ext4 loop device.
"Shared" means single runs on a 32-core host at a load average of 45–175, where counts repeat and CPU times vary by about 30%. CPU times exclude the JIT compiler.

## One tiny move before and after

Shared, 3,000 repositories, until the switch, in the third drain of the same processes.

| | Before | After |
|---|---|---|
| Calls between nodes, without Raft and the directory, by reading | 11 | 10 for a batch of up to 64 |
| Commits of namespaces' logs that a move awaits | 6 | 6 for a batch |
| Syncs on each destination member | 2 rounds of `syncfs` | 1 round and 2 directory syncs for a batch |
| CPU ms: destination; source; directory; coordinators; all, with the gateway | 12.7; 2.9; 1.8; 1.8; 19.7 | 5.6; 2.1; 1.9; 0.7; 10.8 |
| System calls: destination; source; all | 697; 86; 926 | 278; 91; 451 |
| Context switches | 151 | 56 |
| Device writes and flushes: source | 2.1; 1.1 | 0.4; 0.2 |
| JIT compiler, ms: first drain; third | 12.0; 2.4 | 8.0; 2.5 |

Before, only 37% of a destination's samples wrote a repository. The rest was a thread for each job and each poll, the lookups of a restore that may meet older files, the marker, and compaction of the new replica.
The source's system calls did not fall because its replicas were closed in the second run and open in the first.

## What bounds a drain now

Each row is one run. None has the last two changes to the source's leader (see [Design](#design)), whose effect on a cluster is not measured. Other changes landed between the compared commits too.

| Run | Result | Bound |
|---|---|---|
| Full size, `7e29e025`, 7% of CPU time stolen | 86.5 s, from 133 s. Small moves ran at 400 a second, and at 1,800 once the leader's processor limit rose | The source leader's processor queue: batch reads waited 2,820 thread-seconds there and 62 for the disk, while the followers' queues were empty |
| Small resources, `3140f04e` | 150.6 s, 1.27 times the limit | The source's admission of disk reads, at about 2,000 of 3,000 IOPS |
| Shared, 4,000 repositories, until empty, third drain | 21.9 ms of CPU each against a target of 14: destination 8.9, source 8.7, directory 2.4, coordinators 1.4, gateway 0.5 | Reclamation is about half. A source that never flushed its replicas costs 20 ms, because it writes them to check and delete them |

Two further bounds are extrapolated. The directory's apply thread took 0.47 ms for each move at full size, which allows about 2,100 a second.
The limit of 256 moves for each destination allows about 700 a second into one; raising it needs a bound on the threads of moves that leave their batch.
The cost of a tiny volume is not measured.

## Design

- **The coordinator runs the same `MoveProcedure`s in lockstep**, and the destination's leader the same `TransferRoundProcedure`s. No command, guard or log format is new, so the simulator's result holds for batches.
- **A move that deviates leaves.** The batch has no handling of corruption, full disks, payloads or pauses. It reports "not caught up", and the move's own round finds the cause.
- **A new replica is renamed into place.** It needs no `incomplete` marker and no second sync for its state record, and stays closed until something uses it.
- **One source follower sends a batch**, and the leader only if no follower can. Each member reads a replica's metadata for its check anyway, so only packs are a cost of sending.
- **The source's leader remembers a closed replica's digest**, also in its checkpoint, so it opens no replica for `Seal` or for an empty list of changes.
- **A replica that hangs is abandoned** after 3 s without any result, and the others continue.

| Option | Why not |
|---|---|
| Combine the calls of independent moves by a timer, as for the directory | It keeps a thread and its wake-ups for each move on every node, and the timer would lengthen each pause. With 59 destinations, no batch forms unless placement makes runs |
| Put the snapshot in the destination's log, and write the files later | The read-back needs the files before the source is empty, so every byte would be written twice for the same time |
| One `Seal` for a batch | One write would reject them all |
| Fewer files | Git needs `HEAD`, `refs/`, `objects/pack/` and the pack with its index; `config` and `.keep` stop it from deleting packs. A hard link shared by replicas would change the change time on which the last check before an unlink relies |
| Read the source in disk order | A replica's blocks belong to ten inodes, and requests for different inodes merge only if they are submitted together, which needs `io_uring`. Not built |
| `sync_file_range` and one fsync instead of `syncfs` | It relies on ext4's journal, and its writes do not merge. Not built |

## Wrong guesses

- **That batches of commands would save little** ([earlier entry](drain-coordination.md)). Applying is cheap, but each command had its own call, thread switch and often its own commit.
- **That a large request reaches `syncfs` by itself.** The rate limiter granted any first request, and the busy period ended between batches, so a batch made 640 fsyncs and took over 1 s. A large request now starts a period of 5 s.
- **That the fastest sender is the best.** A member that could serve nothing answered first, and its batches fell back to single moves. The next member is now asked.
- **That the leader may send like any member.** It also serves every step of every move, and its processor queue bounded the full-size drain.
- **That the directory's apply time is its table reads.** A cache of recent values and a write batch without an index gave 156, 142 and 150 µs a move against 126, 187 and 163 (alternating, shared host), and were dropped.
- **That the window needs no change.** A run's duration grows with its length, which the window took for a queue. In a model with 8 ms for each move it stopped at 226 of 2,048. It now subtracts 10 ms for each.

## The storage interfaces

`CopyStore` and `ResourceStore` are split by job and have no defaults, and no caller tests a store's class.
`RestoreTransaction` began with new replicas from whole snapshots, and now [runs every restore](restore-and-catch-up.md#one-transaction).

# Finding a missing fsync

## Problem

SIGKILL keeps the page cache. The power loss of our virtual machines keeps direct writes, and any fsync there saves all creates and
renames. No test could therefore find a missing sync of the log or of a directory.

All figures are measured, on Linux 7.3 with 32 shared cores and the disk images in memory.

## Method

`fault-tests/src/test/scripts/check-power-loss` gives each of nine members its own disk, so that one member's flush saves nothing for another:
a file system on a loop device, on nbdfuse, on nbdkit's cache filter in writeback mode. Only a flush reaches the image. A power loss stops
the nbdkit processes, kills the nodes and restarts them on copies of the images, 1 to 8 s after the cluster was last ready.
In a probe without mover, that undid a direct overwrite and a rename, and kept an fsynced file.

`bin/fault-run --url` checks the history. The script also fails if a node logs an error or a damaged replica, since a repair would hide
the loss from the clients, or if the final replicas differ or fail `git fsck`.

The disk drops every unflushed write, except for a prefix of an interrupted flush. It does not keep an arbitrary subset or tear a 4 KiB block.
Any flush by a node covers all that it has already sent to its disk, so a sync that is missing only briefly can escape. The audit covers those.

## Results

These runs used `c725e90`. In those without `syncfs`, an uncommitted patch made every flush use its own fsyncs, which `syncfs` could mask.

| File system | Seed | `syncfs` | Power losses: all members, one of each group | Acknowledged writes | Completed moves | Violations |
|---|---|---|---|---|---|---|
| ext4, `data=writeback,commit=600,noauto_da_alloc` | 1 | yes | 7, 2 | 20,174 | 168 | 0 |
| Btrfs | 5 | no | 4, 2 | 13,165 | 367 | 0 |
| XFS | 7 | no | 4, 0 | 3,753 | 177 | 0 |
| ext4 without a journal | 3 | no | 2 in all | | | **339**, [below](#ext4-without-a-journal-is-unsafe) |

At `63dabf0`, with `check-power-loss OUTPUT_DIRECTORY FILE_SYSTEM SEED 180`, at idle CPU priority on a saturated host:

| File system | Seed | `syncfs` | Power losses: all members, one of each group | Acknowledged writes | Completed moves | Violations |
|---|---|---|---|---|---|---|
| ext4 | 601 | no | 6, 2 | 6,789 | 233 | 0 |
| XFS | 602 | yes | 4, 2 | 4,914 | 280 | 0 |
| ext4 | 603 | yes | 6, 1 | 3,654 | 84 | 0 |
| Btrfs | 605 | no | 7, 1 | 4,799 | 167 | 0 |

Members restored 164 incomplete replicas in these runs. The script permits that, because a move does not wait for a third destination member.
Each was a move's destination, and no copy was incomplete on two members.

### Sensitivity

| Uncommitted mutant | File system | Power losses | Result |
|---|---|---|---|
| `SegmentLog.sync` writes but does not fdatasync | ext4 | 2 | 27 violations, 19 of them `DURABLE_WRITES` |
| `DurableFiles` syncs no directory; no `syncfs` | Btrfs | 3 | Four reports of a damaged replica. A node refused to start: its log began after index 911, its checkpoint was at 878 |
| The same | ext4 | 1 | A node refused to start: log after 352, checkpoint at 238 |
| The same with `syncfs` | ext4 | 2 | **Not detected**, in a run of only 2,020 writes. Half of the script's seeds therefore turn `syncfs` off |

### ext4 without a journal is unsafe

We expected it to be the strictest test of directory syncs. It is no test of them, because it loses files that were synced correctly.
It reuses an inode or a block before the deletion of the previous owner is on disk. After a power loss both own it, and `e2fsck -y` may choose
the deleted one: it turned one replica's `refs` directory into another's deleted `pack-….idx`. Its log named each of the 13 replicas that the nodes had reported
as damaged when we compared them; two copies were damaged on two members.

No client saw a lost write or a wrong value. Two moves diverged. One member never recovered, because its state transfer cannot delete a pack that has become
a directory with entries, and the other violations are moves that did not end and old copies that remained. Syncing after every unlink
would not close the window, since another thread can reuse the inode first. mover therefore requires a file system that keeps its own metadata consistent.

## Audit

A storage node and a directory node ran under `strace -f -y` from an empty directory through 70 s of `fault-run` with early log truncation, a restart and
a state transfer, without `syncfs`. A throwaway script replayed their 14,031 calls on data files by POSIX rules: a write is durable after an fsync
of its file that began later, and a name after one of its directory. It listed what was not durable at each of these steps.

| Step | Count | Must be durable | Was not durable |
|---|---|---|---|
| Log write | 809 | The segment's name | |
| Segment release; payload deletion | 5; 14 | The checkpoint and its name; for a release, the rest of the log | |
| Rename of a checkpoint, payload or identity | 39 | Its content | |
| Repository state record | 160 | Every file and new name of the replica | The previous completion mark, which is optional |
| Repository completion mark | 127 | Refs and HEAD | |
| Deletion of a pack; of a loose ref | 264; 32 | The state file; `packed-refs` | |
| Volume write | 826 | The dirty marker's name | |
| Volume state rename | 71 | Data, hashes, sums and their names | Write intents, which are optional, and writes that overlapped the flush. Each fsync followed the choice of the version |
| Deletion in `trash/` | 231 | The rename into it | |
| Installation of a directory database | 3 | Its files and their names | RocksDB's info log, its deletions, and its truncation of the synced manifest's preallocated space |

The trace omits sockets, so acknowledgements were checked only in the code: `RaftMember.sendMessage` flushes before each append response,
`StoreAdapter.persistAndFlushTerm` before a vote, and `LeaderFlusher` before the leader counts its own disk.

Reading found one missing sync, fixed in `c320301`. A process killed between zeroing a released segment's header and its fdatasync left a file that the
next process took for a spare. After another release, a power loss could restore that header, and the log would refuse to open because of the gap.
A storage node's `syncfs` at start-up covered this, but a directory node has none. The log now syncs every file when it opens.
`LogStoreTest` checks the sync; the failure itself was not reproduced.

The rename into `quarantine/` is not synced, and need not be: `ReplicaLayout` finds a replica in either directory.

Of the three gaps that `5be468a` closed, two have a test that fails without the fix: `RefFilesTest` for the deletion of a loose ref, and
`FileSystemSyncTest` for the file systems whose `syncfs` flushes nothing. The `syncfs` at a storage node's start has none.

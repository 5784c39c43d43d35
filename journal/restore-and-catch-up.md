# On-disk layout, and one restore for moves, catch-up and repair

## Problem

Three features copy a replica while it is being written: a move, a member behind the truncated log, and the repair of a damaged replica. Written separately for repositories and volumes, that is six transfer paths, and the rarely used ones would be the least tested.

## Decisions

- **One primitive.** `restore` compares a local directory with a remote snapshot and fetches the difference. The rest is written once in `storage/`.
- **Redo skips by version, not by log index.** A version means the same in every namespace, so a restored replica may be ahead of its log, and the three destination members need not finish at the same version: `Verify` starts from the lowest.
- **No durable list of changes under a pin.** The starting design had one, independent of log truncation. It would be a second log with its own fsyncs, bound and recovery, and it would still need a fallback when it overflows. The fallback alone, an incremental restore, is enough, so the list is a bounded buffer in memory. The cost: after a large push, or a restart of the source's leader, the move does one more restore outside the pause.
- **Each destination member pulls from a different source member.** A chain, or a fan-out from the destination's leader, reads the source once but passes all bytes through one node. Pulling spreads them over three disks and three links, and checks all three source replicas on the way. Not measured against a chain.
- **One flat `copies/` directory, named by id and epoch.** A return move cannot collide with its own old copy, no user's text reaches a path, and concurrent creates share one directory fsync.
- **Rename to `trash/` before unlinking.** Otherwise a crash during the unlink leaves half a replica, which the redo of earlier writes would open.

## One transaction

`RestoreTransaction` now begins, commits and recovers every restore. A repair from an old copy had a class of its own, and was built in `rebase/`, where a partial replica was told from a complete one only by whether its path was free.
It is now built in `incoming/`, like a batch, and the rename to `rebase/` is its commit.

A single form on disk was rejected. A large restore must write at the final path to resume, to relay and to write only the difference, and its undo data is per format: chunks in `undo/`, refs in `mover-undo/`.
A start must also recover those in the data of 0.3.0. `restored/` is not an unfinished restore: it records the term of a finished one.

## Mistakes caught in design

- The first rule for a member that cannot flush a replica was "truncate the log once the others have applied it". If all three fail to flush, as on one full disk, that loses the write. The others must report it flushed.
- Treating a failed fsync as damage to one replica has the same flaw. It halts the process, and the log is redone.
- Repair in place from any peer could turn three slightly damaged replicas into three incomplete ones. A damaged replica now refuses to be a source, and the local files are untouched until a source has agreed, so the last replica is never overwritten.
- A volume that crashed between flushes and then missed its move would look modified, giving a false DIVERGED. Catch-up therefore includes old copies that the member holds at a lower version.

## Mistakes that only fault runs found

- **Sharing the primitive gave a STAGING replica two writers.** A repair chose its source, waited behind a second bulk copy, and then restored an older version than the one just reported for `Verify`. A volume was activated with no complete replica; only the sweep's check of the destination kept the old copy. A restore now rechecks need and version while it holds the replica, and repair can use the old copy.
- **Refusing to serve snapshots until ready deadlocked.** A restarted leader whose two followers were both behind its log needed one of them to become ready, and they needed its snapshots.
- **Free space was cached for 200 ms and used for final decisions.** One run aborted a move just after space was freed; another took a disk that had just filled for a transient failure. Both decisions now measure.

## The rules in 0.4.0

A volume is restored in place. Until that ends, an undo log keeps the replaced chunks, so the member can return to its previous version if the others are lost.
The log is discarded once it exceeds the free space. After a rebuild or a forced recovery, the leader advances the record of each replica that was restored to a version beyond its log.
A follower sends such a replica to no one, and copies it again before the resource's next write or a state transfer.

A move's data does not travel in the log, so the leader holds `Verify` entries back during a promotion or removal, and then refuses those that name the removed member.
Inbound moves therefore wait while the new member fetches the last copies, but not for one whose repair has failed.

# Conditional deletion

## Problem

A sweep reads millions of records beside 50 moves. Any fact that it has read may be false by the time its
deletion arrives: the sweeper can be frozen for minutes, a message can be duplicated, a resource can move
from A to B and back to A, a deleted repository can be restored, and a name can get a new owner.

## What others do

| System | Mechanism | Used here |
|---|---|---|
| Cloud Storage, [request preconditions](https://cloud.google.com/storage/docs/request-preconditions) | A request with `ifGenerationMatch` fails with 412 unless the object still has that generation. The page gives repeated requests and independent writers as the races | The store that holds the data checks the condition. `Purge` names a version, `Quarantine` a digest |
| Kubernetes, the API server's `customresourcedefinition` registry (source) | `Delete` adds a UID precondition if the caller gave none, and answers a different UID with a conflict. The first request only adds a finalizer | Deletions name an immutable id, never a name. The name's record outlives everything that belongs to it |
| Neon, `docs/rfcs/025-generation-numbers.md` (part 1) | Object keys end in a generation. A node deletes only after the control plane confirms that its generation is the latest, and accepts a leak otherwise | The epoch is in each copy's id and path, so A→B→A never reuses one. Doubt leaks space, never data |
| MongoDB, `src/mongo/db/s/README_range_deleter.md` | A migration writes a pending deletion task on both shards when it starts. The outcome makes one of them ready, and it runs after the reads of that range have drained | `BeginMove` lists the destination before it exists. Commit or abort gives one of the two copies a deletable role. Readers hold off `Quarantine` |

Neon validates in a separate step because its object store cannot fence a client. Our namespaces have a log,
so the check and the deletion are one entry. None of these four sources describes comparing the data itself
before deleting it; `Reclaim` does, since a write outside the log is what DIVERGED exists to catch.

## Options

1. **Mark and sweep:** delete what the directory does not reference. One listing per side, but an empty or
   restored directory deletes everything, and a copy staged after the listing looks like garbage.
2. **Check in the sweeper, then delete.** A lease narrows the interval between the two and cannot close it.
3. **A guarded entry in the namespace's log, decided from that log alone.** Safe for old copies. But a
   namespace cannot tell whether a STAGING copy is abandoned or about to be activated, and a purge that the
   directory never learns of leaves a route to nothing.
4. **Option 3, proposed only when the directory's record agrees.** Chosen. `SweepPlanner` is the table of
   (role in the directory, state in the namespace) pairs that permit a step. Every other pair is reported.

The cost of an old copy is one inspection of the current copy, two entries in its namespace and one in the
directory. These options were compared by argument and in the [simulator](simulator.md), not by timing.

## Details that the first design missed

- **Following successors fails once a namespace is removed.** After A→B→C, B can be emptied and removed
  while A's copy is still retained. The search for the current copy therefore starts at the directory's route,
  and follows tombstones only from there.
- **A purge can be forgotten.** Tombstones are not in listings, so a crash between `Purge` and `RecordDeleted`
  would reserve the name for ever if the gateway had also failed to record the close. The sweep writes the
  closed hint first, at the version that it will purge, so that no delayed hint can clear it.
- **An ABSENT copy still needs `Discard`.** Its `Stage` or `Create` may be in flight; only a tombstone makes
  it safe to release the name.
- **QUARANTINED does not mean approved.** The sweeper that quarantined a copy may have crashed hours ago, so
  the next one inspects the current copy again.

## What remains

"Every replica of the current copy is intact" is a fact about another namespace that can stop being true. A
sweeper frozen after its inspection can still delete the old copy, although a replica of the current one has
been damaged since. The result equals damage just after the deletion, which replica repair handles. The source's leader
[now repeats the check](bugs/late-damage-follows-last-check.md).

## The start of the retention

It was the storage leader's time of the deletion, so one clock that was a week behind made the next sweep purge the resource.
It is now the later of that and the directory's time of the `SetClosed` hint. The first version renewed the directory's time with
every hint. The simulator, which repeats a deletion every second, then never purged; the time now changes only with `closed`.

## The rules in 0.4.0

1. **`Quarantine`.** Its retention has passed by both the coordinator's and the leader's clock and in the leader's [running time](../docs/operations-drain.md#sweeps),
   and the current copy has its configured number of replicas. A repair or a recovery can still use the copy.
2. **Reports.** Each member moves its replica to `quarantine/` and recomputes the digest from the files and the changes that it still has in memory, after comparing what those would replace. It skips a volume's blocks
   if nothing has written its files since the member's last full check (a scrub, a read-back, or the check of an idle volume that follows an import or a start),
   no process had them open or mapped for writing then or now, and the file system is ext4, XFS or Btrfs.
   Otherwise it takes the blocks that it has sent from the page cache, where a move leaves them if the retention is at most a minute. A member that has missed
   writes first checks its files at the version that it has, so that catching up cannot hide a modification. A member that never held the copy reports no difference;
   files without a readable state are one, unless the member was itself creating or restoring them.
   A file that another program has added is a difference too, unless it only repeats or indexes stored objects, as after `git gc`. So are an edited `config`,
   and refs that differ from those of the other members.
3. **`Reclaim`** needs every member's report. If one differs from the sealed digest, every replica is kept and the move is DIVERGED.
   Each of the configured replicas of the current copy is then read back from its device and verified in full, and the leader proposes the entry as soon as that ends.
   A repository's packs carry the result of the walk that validated their links, which the scrub withdraws if it finds damage. The objects are walked again
   only if a result, a pack that it depends on or a ref's tip is missing. A purged resource needs no current copy.
4. **Unlink.** Each member compares every file's inode, size and change time with those before its report (on tmpfs and overlays also its content), and rereads the files
   after a difference or a restart. It keeps a modified replica, and the move is DIVERGED. It waits while any process has one of the files
   open or mapped for writing, and logs which. A file that appears during the unlink, or a second directory of the replica, is kept in `ID-EPOCH.saved-RANDOM`, which every sweep reports.

A member that keeps a replica in step 4 logs `KeepReplica`, so the move is DIVERGED even if that member is then removed. A member that is removed before step 4 keeps its files unchecked.
A member whose check makes no progress for 15 s gives no report, which keeps that copy and delays no other for longer.
If a member leaves between a `Resolve` and the end of its move, the move stays DIVERGED until `move resolve --discard`.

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

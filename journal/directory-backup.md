# Rebuilding the directory

## Problem

Names and revocations existed only in the directory's three replicas. After all three were erased, the only way out was
to copy every resource to a new cluster, by names that the operator had saved.

## Where the state comes from

| Option | Verdict |
|---|---|
| Restore a RocksDB checkpoint | Unsafe. It allocates the epochs of later moves again, routes to sealed or deleted copies, reopens finished moves and forgets revocations |
| The same, with every epoch counter raised by 2^32 | No epoch is reused, but routes, copy lists and open moves are still stale |
| Copy everything to a new cluster | Costs a full copy, and needs the names |
| Derive it from the namespaces' records | Chosen. They are the authority for routes anyway |

## Epochs

The erased directory may have allocated an epoch that no namespace saw, and its `Pin` or `Stage` may still be in flight.

| Option | Verdict |
|---|---|
| `Abort` the next epoch on every current copy | Not built. One log entry per resource, and it fences neither `Stage` nor `Create` |
| A generation in the upper 32 bits | Not built. Sound, but epochs appear in paths and in JSON |
| One floor for the cluster: the highest known epoch plus 1 | Chosen. One entry per namespace. A directory allocates a resource's next epoch only after a namespace has recorded the previous one, which gives the bound |

The floor also makes the scan safe without a snapshot: no copy or pin can appear after it, so pages read at different times
are only a stale view. `RebuildPlannerTest` erases the directory after each step of a move, lets the old coordinator continue
between the reads of the two namespaces, in both orders, and finishes the move.

A first sketch fenced only `Pin` and `Stage`. A delayed `Create` at epoch 1 would then leave an ACTIVE copy that no directory lists,
under a name that is free. So the first epoch of a new resource is above the floor too.

## Revocations

| Option | Verdict |
|---|---|
| Invalidate every earlier token | Not built. Every push would fail until its owner had a new token |
| Acknowledge after a majority of namespaces | Not built. A rebuild reads all of them anyway |
| Acknowledge after one namespace, and reconcile the rest by fingerprints in heartbeats | Chosen. A revocation is lost only with the directory and every namespace that was available for it |

A gateway that starts during the loss has no revocations and so accepts no token, not even for the rebuild. It therefore checks only
the signature for that route, and the directory's leader checks the token against the backups that it has just read.

The backup starts only when every directory member is upgraded. Otherwise an old leader could acknowledge a revocation behind a
backup that looks complete.

## Names

The name is in `Attributes`, which moves with the resource, so a rename can be a versioned write. The backfill is not one: that would
rewrite and flush a file in 6.6 million replicas (extrapolated: 2.2 million resources, three each). `SetName` changes only the record,
and attributes without a name keep the recorded one.

Leaving out new fields on an upgraded leader is not enough for a mixed group. An old leader forwards a new gateway's unknown fields into
the log, where only the upgraded members would apply them. They count only if the leader has stamped the entry with the feature level.

## Open moves

Aborting every unsealed move would be simpler, but discards a held copy of any size. `Stage` records the move's id and whether it began
held. A release is not recorded, since that would need a namespace entry for each; such a move is held again, which is the safe error.

## What was missed at first

- A member keeps a modified replica of a copy whose record is DELETED, and the leader's listing omits that record. The scan now
  also asks each member for its pending deletions.
- The gateway sent the rebuild to its client's presumed leader. Its route cache shares that client, and each refusal by the lost
  directory rotated it, so one of the first three runs of `DirectoryRebuildTest` reached a follower. It now uses the leader in the cluster view.

## Time of a rebuild

A rebuild of 2.2 million resources took 96 s, and its dry run 22 s (measured once at `df293aa`: three directory members and 60
in-memory namespaces in one JVM, on 12 shared cores). `BackupServiceTest` takes these sizes as `-Dmover.resourceCount` and
`-Dmover.namespaceCount`; that run had a 10 GiB heap.

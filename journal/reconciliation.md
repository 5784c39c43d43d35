# Reconciliation after a recovery that loses entries

## Problem

`node force-recover` and `node rebuild-group` give up committed entries. In 0.3.0, six open bugs had one cause: a recovered group compared
itself with too few others. The directory compared itself with nobody, and a namespace only with the directory. Writes that a *healthy* group had
acknowledged could then exist only in a copy that nothing listed. The decisions were in `storage`, mixed with calls, so the simulator never ran them.

## Design

The rule of `directory rebuild` now serves every case: the activated copy with the highest epoch is current.

- **The directory** logs the id of the history that it has reconciled, and serves only while that is its present one. Its pass is that of
  `directory rebuild`, with its remaining record as one more input of `ReconciliationPlanner`.
- **A namespace** (`NamespaceReconciler`) asks the directory, which stands in for the other namespaces only once it has read all of them. Without
  the directory, it asks them itself, and only fences copies.
- **`Supersede`** replaces the sequence `Abort`, `Pin`, `Seal`, `Retire`. By reading, that sequence could not work below an epoch floor, which rejects the `Pin`.

| Question | Chosen | Rejected |
|---|---|---|
| Who repairs a namespace? | Its own leader | The directory, for all. One procedure, but a forced namespace could not serve while the directory is down |
| A namespace does not answer the directory | Serve, and record it as unread. Refuse only what needs it: its moves, `declare-lost`'s outcomes, and another namespace's recovery. `declare-lost` is the override | Serve nothing. A namespace needs the directory to start, and `declare-lost` needs it too. A new flag would be a second way to say the same |
| An unread namespace returns | Another exclusive pass | A pass beside clients. It would race with each move. The price is a second outage of the directory, as long as a scan |
| The source is sealed for an unread namespace | List an open move | Route there, as a rebuild does for a lost one. The source would be retired, and nobody would send `Activate` |
| A lost create | List it as `recovered/NAME` | Keep its name, which users would prefer. But 0.3.0 frees that name, and four tests require so |
| A lost `namespace remove` or `declare-lost` | Take the backup's record if it has fenced the incarnation. While the directory lists copies there, the namespace is declared lost, and the repeated command settles them | The directory's own record, as at first: the fence was lost, and the namespace counted as unread |
| A recovery from before level 4 | Not reconciled at the upgrade | A pass then. The listed copy may have served for months, and the unlisted one would win |

The directory's pass is sequential code around a planner, and the namespace's is sequential code around an interface. The simulator runs other
events inside each call, so neither had to become a state machine.

## What the simulator finds

`RecoverySimulation` takes each namespace back to an earlier disk, and the directory to an earlier entry, about every 4 to 16 s, besides the other faults.
The decisions of 0.3.0 were not pure, so they could not be run. Instead, each part of the design was removed in turn. Measured on seeds 1 to 3,000:

| Removed, as in 0.3.0 | Failing seeds | First seeds and violation | Bugs |
|---|---|---|---|
| The directory's pass | 646 | 3, 5, 21: the directory does not route to the latest copy. 559, 798: an earlier copy accepted a write | cut-off-gateway-keeps-lost-route, declare-lost-ignores-unlisted-copy; lost-move-hides-destination |
| Reading the namespaces without the directory | 6 | 575, 1549: an earlier copy accepted a write | forced-source-forgets-move |
| `Supersede` of a STAGING copy | 13 | 60, 238: a move did not end. 17, 70: an earlier copy accepted a write | lost-inbound-move-stays-switched, and a worse form of it |
| Waiting for unread namespaces | 0 | Only `UnreadNamespaceTest` reaches this case | |
| Nothing | 0 of 10,000 | | |

Seeds change with each planner. `declare-lost`, an erased directory and the gateway's cache are not simulated.

The first version passed every process-level test, and failed 20 of 2,000 seeds. These were its mistakes, or older ones:

- A STAGING copy that had lost its `Activate` was taken to be harmless. Any gateway can repeat that `Activate`, so it needs the same hold as a current copy (found by reading a trace).
- A discarded copy kept its hold, was taken for the source of the open move, and had that move's sealed destination discarded. One seed in 20,000.
- `Purge` ignored a hold. Until now every held copy had been pinned.
- A move never ended if its source had lost the copy's record, although the destination was active.
- A coordinator kept facts that a group had lost: a commit, a `Seal`, or a pin without a destination. A delayed `Pin` could outlive its lost `Abort`.
- A copy whose `Purge` was lost served cut-off gateways, although no directory listed it.

Reading the code found one more: a namespace that answered but could not commit the epoch floor failed every pass, so the directory never served. It now counts as unread.

## Size

The aim was less code than 0.3.0 had, and it is missed. The first count, 2,845 lines against about 3,120, did not record its files. This one does (measured with `wc -l`):

| Part | Classes | 0.3.0 | Before history numbers | With them |
|---|---|---|---|---|
| A namespace | `NamespaceReconciler`, `NamespaceLeader`, `NamespaceRecovery`, `ReplicaVersionCheck`; formerly `LostSealRecovery`, `LostSealPlanner`, `LostWriteRecovery`, `LocalHolds` | 596 | 550 | 590 |
| The directory | `ReconciliationPlanner`, `DirectoryReconciler`, `RebuildTransitions`, `RelistTransitions`, `CopyScanner`, `BackupSurvey`; formerly `RebuildPlanner`, `DirectoryRebuild` | 1,238 | 1,552 | 1,577 |
| `declare-lost` | `LostResourceSettler`, `LossDeclaration`, `LossView`, `GatewayFence`, `RemovalTransitions`, `RecoveryRules` | 1,096 | 1,099 | 1,099 |

New features then brought these classes to 3,319 lines. Removing the duplicates that a second reading found left 3,157 (with the fixes below), so **the aim is still missed by 227 lines.** The estimate before that work was 350 lines saved.

| Removed | Replaced by |
|---|---|
| Two formulas for the epoch floor | One. A repeated rebuild now raises the floor again, which is harmless |
| Two sequences of a pass, and three loops that split commands into entries | `runPass`, and `LocalDirectory.executeAll` |
| The directory's ids disguised as a namespace's listing, and a second lookup of each | A merge with its pages |
| `RelistTransitions`' own name check and move record | Those of `ReconcileResource`. The first reading was wrong that it only replays: the sweep proposes it |
| A second step that applied operators' requests to a planned move | The planner, so a recovery now honours a release or cancellation too |
| A namespace's scan of every other namespace's copies | One lookup by its own resource ids |
| Copies of `readCopy`, `findResource`, the end of a drain and the check for silent gateways | One of each |

That commit removed 754 production lines and added 593 in all modules, the lookup included. The directory's part is larger than in 0.3.0 because there was no reconciliation to replace. These were not done:

| Candidate | Lines saved (estimated) | Why not |
|---|---|---|
| `LostResourceSettler` beside the reconciliation | 0 | They share no decision. It starts moves from old copies and reports their outcomes; the planner chooses among copies and moves no data |
| `NamespaceReconciler` through the planner | 40 | They decide differently: the directory continues an open move, and a source that may have lost entries must abort it |
| One flag for `close_unconfirmed` and `closed_before_recovery` | 0 | Stored records of 0.3.0 have both. The first always keeps a copy, the second only if the directory's hint is derived |
| One survey of the backups, for the directory and a namespace | 25 | The directory's also merges heartbeats |
| One query for the resources of a lost namespace | 25 | It would read the whole directory twice |
| Merging small classes | 60 | It saves imports and constructors, and no logic |
| No reconciliation without the directory | 75 | A forced namespace could not serve while the directory is down, which 0.3.0 can |

## Tombstones

Without the directory, a namespace first read the others' listings, which omit deleted copies. In seed 3786, a source lost its `Seal`, found nothing because the successor had been purged, and served. The destination then lost the `Purge`.
A copy that moved on and was reclaimed during the scan was missed in the same way. Every successor leaves a record for ever, so the namespace now asks for all records of its own resources, tombstones included.
Paging through the tombstone file was rejected, because its offsets differ between members and the leader may change. Each request, for 10,000 resources, reads that file once. A namespace of 0.3.0 still answers with its listing.

Seed 22016830 then showed a fence that a former leader had proposed, and that was applied after the next leader's attempt had ended. Nothing released it. A recovered group's leader now starts an attempt whenever a copy is fenced.

## Names

| Word | Meaning in recovery and storage | Renamed |
|---|---|---|
| hold | A request or a move waits | `HoldClients` is `SetRecoveryFence`; space is claimed, and payloads are retained |
| restore | A replica is made equal to a snapshot | `RestoreResource` is `ReconcileResource`; backups are merged, and checkpoints loaded |
| rebuild | An operator forms a group anew from what survives | A pack is reconstructed |

The released interface keeps `repo restore`, and the manual still calls the import of an export a restore.

## What remains

- [lost-create-loses-name](bugs/lost-create-loses-name.md) and [old-directory-disk-skips-pass](bugs/old-directory-disk-skips-pass.md).
- [delayed-purge-report-unlists-copy](bugs/delayed-purge-report-unlists-copy.md).
- A copy that 0.3.0 left unlisted wins at the directory's next recovery, if its epoch is higher. The other is kept as DIVERGED.
- A destination that loses its own `Activate` is still unavailable until its old copy is imported.
- The time of a pass in a large cluster was not measured. It reads what `directory rebuild` reads, and writes only the differences.

## The rules in 0.4.0

| Group | Steps |
|---|---|
| Directory | Raises the [epoch floor](../docs/directory.md#rebuild), reads every namespace, and lists the copies that it lacks, as `directory rebuild` does. It sends `Supersede` to each earlier copy, and `Discard` to a STAGING one that its source has not pinned |
| Namespace | Asks the directory, once that has read every namespace. `Supersede` retires a copy that has a later one. The source of an open move refuses clients and `Seal` until the destination has answered `Discard`: the move is then aborted, unless that copy was activated |

`Supersede` deletes nothing. A copy whose `Seal` was lost gets a digest that no replica matches, so the sweep keeps it as DIVERGED.
A request from before a recovery is rejected after it: `Create` and the report of a purge carry the namespace's history number, and `Purge` the directory's epoch floor.

| If the group lost | Result | Action |
|---|---|---|
| Pushes, block writes, attaches | They are undone, and a fenced attachment may work again until the next attach | Tell the owners. Attach each volume again and check its file system |
| A move's [`Seal`](../docs/protocol.md#a-move) | The source is sealed again before it serves, and the sweep marks the move DIVERGED. The source of any open move serves nothing until the destination answers or is declared lost | [Resolve it](../docs/runbook.md#resolve-a-divergence) |
| Anything, while the namespace is the source of an open move | Unless its destination was activated, the move is aborted and that destination discarded. So is a move that starts before the namespace serves again | Start the move again; a drain does so itself |
| A whole move that has completed | The source is sealed again. One sweep lists its copy under a new move, and a later one marks that DIVERGED | [Resolve it](../docs/runbook.md#resolve-a-divergence) |
| A move's `Activate`, or a create | The resource is unavailable; an old copy is kept | `repo import` the old replica's path, or `volume import` its `data` file, under a new name |
| The directory's record of a move | The resource is listed at its latest copy. An open move continues under a new id, and is held if it began so and no backup has its release | `move list --state HELD` |
| The directory's record of a create | The resource is listed as `recovered/NAME`, and `NAME` is free | Rename it back |
| A `namespace remove` or `declare-lost` | The backups restore it. If the directory still lists copies there, or no backup has it yet, the namespace is listed again | [Declare it lost](../docs/runbook.md#a-namespace-is-lost) |
| The log entries for files that it had just copied from another member | Those resources keep the copied writes, and accept new ones once the leader has checked their replicas | Attach each volume again |
| The rest of a replica that it was copying from another member | The replica returns to its previous version. If there was none, or no space to keep it, the resource is unavailable; the node's log names it, and `audit` does not | Restore an unavailable resource from a backup. A volume's `data` file mixes two versions: `volume import` it under a new name and check its file system |
| A delete or close | The resource works again, unless it was purged; `sweep run` corrects the listing | Repeat the command |
| A restore or reopen | The resource is closed, but listed as open. The sweep reports it, and does not purge it | Repeat the command, or delete or close it again |
| A rename | Both names answer 404, unless the namespace lost the repository's first rename | `sweep run` gives the repository the name that its copy records. It keeps the directory's after a lost first rename, or if another has taken that name |
| A token revocation | A running gateway that knows of it restores it. If none does, the token works again | Revoke it again |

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
  the directory, it reads their listings itself, and only holds copies.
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

The directory's part grew because it had no reconciliation to replace. A reading for duplication found too little to close the gap, so none of it was changed:

| Candidate | Lines saved (estimated) | Finding |
|---|---|---|
| `LostResourceSettler` beside the reconciliation | 0 | They share no decision. It starts moves from old copies and reports their outcomes; the planner chooses among copies and moves no data |
| One flag for `close_unconfirmed` and `closed_before_recovery` | 0 | Stored records of 0.3.0 have both. The first always keeps a copy, the second only if the directory's hint is derived |
| `RelistTransitions` through `RestoreResource` | 40 | It only replays entries of 0.3.0, whose results must not change |
| `CopyScanner` on a library's merge | 40 | Its pages throw checked exceptions |
| One form of a resource's outcome, for the directory and the API | 25 | |
| One survey of the backups, for the directory and a namespace | 25 | The directory's also merges heartbeats |
| No reconciliation without the directory | 85 | A forced namespace could not serve while the directory is down, which 0.3.0 can |

## What remains

- [lost-create-loses-name](bugs/lost-create-loses-name.md) and [old-directory-disk-skips-pass](bugs/old-directory-disk-skips-pass.md).
- Without the directory, a namespace sees only listings. It misses a later copy that was purged, or that moved and was reclaimed during the scan. Writes until the directory answers then end in a DIVERGED copy. One seed in 6,000 reached this, with losses in three groups.
- A copy that 0.3.0 left unlisted wins at the directory's next recovery, if its epoch is higher. The other is kept as DIVERGED.
- A destination that loses its own `Activate` is still unavailable until its old copy is imported.
- The time of a pass in a large cluster was not measured. It reads what `directory rebuild` reads, and writes only the differences.

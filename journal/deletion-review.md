# Independent review of the changes to deletion in 0.4.0

A reviewer who wrote none of the code tried to break this promise on real processes: an old copy is deleted only if it matches the verified destination,
and every replica of the current copy is complete and intact; no acknowledged write is lost. Every figure is a count, measured on local clusters on one host.
The experiments ran at `903e7d95`. Those marked * ran again at `452d8c94`. The scripts are not in the repository.

## Result

One bug, fixed: [a mapped write on tmpfs kept a volume's stamp](bugs/tmpfs-mapping-keeps-stamp.md). The 41 reproductions of earlier data-loss bugs all passed at `903e7d95`.

## What held

| Change | Experiment | Outcome |
|---|---|---|
| A stamp replaces the reading of an old volume | 18 edits of one replica: `write` (also with its times restored, in a hole, past the end), `mmap` (with and without an earlier read), `O_DIRECT`, a punched hole, a replaced and an added file, a hard and a symbolic link, a descriptor or a dirty mapping held across the check, and edits before the check or the move. A control showed that the blocks were skipped | Each edit was kept on ext4*, XFS and Btrfs. On tmpfs 2 were lost before the fix, and none after it |
| The same, with scrubs every 2 s* | 10 volumes edited 0.4 s apart, and then moved | Each edit was saved |
| One listing for the check, one for the unlink* | 7 edits (added file or directory, replaced or appended file, a directory replaced by a link) at each of 4 stages | 21 moves were DIVERGED. The 7 edits in the trash were kept as saved data |
| Abandoned checks* | Two of those stages were blocked for 20 s, and resumed after the edit | As above |
| `KeepReplica`* | An edit after `Reclaim`, a second during `move resolve --discard`, then a kill of the namespace | DIVERGED with both edits, until a second resolve |
| One read-back, after `Quarantine`* | 35 resources with 11 kinds of damage to one or all three current replicas, of 64 KiB or 5 MiB. Transfers between nodes failed during the first sweeps and a kill of both namespaces | An old copy was deleted only once stock git or a byte comparison accepted all three replicas; a member rebuilds a damaged index by itself. With transfers restored, all 35 were repaired and COMPLETED |
| The same, in a mixed cluster | The source, and in a second run the destination, ran 0.3.0. No kill | 35 kept, then 35 repaired |
| An old copy that stays QUARANTINED* | A directory rebuild, then the loss of the destination and `declare-lost` | 4 of 4 recovered with their content |
| A drain's cached records* | While the reclaim was blocked: a later move with damage at its end, a move back, a delete, a restore, a purge, an edit, a rollback of the destination, and its erasure | No wrong deletion. After the erasure, 6 of 6 were recovered |
| The stream under faults* | 48 resources, about 1,000 pushes and 1,200 block writes, concurrent sweeps, later moves, a paused follower, and kills of both coordinators and of each group's leader | Every acknowledged write was read back. Exactly the 3 edited copies diverged. Three members had a directory of each copy when its old one was gone |
| Retention in the stream | The same with 6 s | The earliest of 48 quarantines came 6.07 s after the activation |
| The purge of a renamed repository* | A rebuilt group lost the restoration of 10 repositories, with different renames and moves before and after | None was purged. A control that was deleted again was |
| The fence's new hook* | `--finalize` of each version, with the hooks of the other | Each source was fenced, or the command failed. A hook that 0.3.0 had moved still ran |

At `e2717357`, the edits on ext4 (also after a first check in quarantine), the stages of the unlink, the damaged destinations and the drain with retention ran again, and held.
That drain first reported an early deletion, which was an error of the checker: a small repository has no directory until its first flush.
In two diagnostic runs, the reported repositories were exactly those without a directory before the drain began. With a flush before it, the checks passed.

## Not tested

- A repository that lacks an object although its packs match their checksums; only `MissingObjectTest` covers that. By reading, a rebuild, a rebase, an unvalidated change and a manifest of 0.3.0 each drop the walk results.
- A rebuild or a rebase may drop unreachable objects on one member only. A later push that links to one without sending it would pass on the leader, and that member's results would stand until its scrub. No way to reach this state was found.
- The unlink uses the paths of its listing. If a program moves a subdirectory out of the trash and leaves a link to it, the unlink follows the link and deletes the listed, unchanged files there (by reading). The file that the experiment added there survived.
- `KeepReplica` beside `node replace`, which `RemovedKeptReplicaTest` covers; a step of the clock; a power loss.

## Existing tests that changed

The removed tests that were read served only deleted code: processes of 0.1.0 and 0.2.0, and the moving of hooks. These are not as strict as before:

| Test | Change |
|---|---|
| `RemovedGatewayTest`, `RefSwitchTest`, `LiveImportTest`, `CorruptionRepairTest` | One expected failure of each now asserts today's behavior, which `docs/guarantees.md` lists as a limit. Nothing was fixed. The first asserts that a removed gateway acknowledges writes that are lost |
| `DrainWindowTest` | The ranges are narrow, but around a larger target: the window settles at 2.7 times the saturating count, where at most 1.5 was allowed |
| `CoordinatorNodeTest` | The dry run over a drain's 119 old copies is gone, since the drain now reclaims them. Three other dry runs remain |

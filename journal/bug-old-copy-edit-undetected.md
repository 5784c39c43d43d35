# Some edits of an old copy are deleted instead of DIVERGED

**Found by** a review by a model.

**Symptom.** Five kinds of edit were deleted with the old copy.

**Cause.** See each kind.

**Fix.** Partial.

| Edit | Cause | Now |
|---|---|---|
| Through an open directory, during the unlink | Leases do not apply to directories | The unlink deletes only the files that passed the last check. The others move to `ID-EPOCH.saved-RANDOM`, which every sweep reports |
| In a volume that its member had never flushed | Redo deleted the files and started again | Redo keeps them, and compares each chunk as after any other crash |
| In a repository's `config` | It was not read | A line that no release writes is a difference |
| Of refs that keep the additive digest | Only the digest was compared | Each member compares the files with its refs one by one, and reports a SHA-256 of them. A replica that differs from the majority is modified |
| In a chunk that was being written at a crash | See below | The member's log now [has every write](bug-power-loss-diverges-volume.md) that reached the image, so fewer chunks are excused |

**What remains.** After a power loss a chunk can hold any mix of its old and new sectors, and its old content is gone, so an edit of some of its sectors cannot be told from
that. A trim does not log the hashes that it replaces, with the same result. Syncing the old content before each write would decide it, at two more writes and an fsync for each; calling every
such chunk a divergence would keep a copy after most power losses. A crash during the unlink forgets the list of checked files. Someone who can write to every member's disk can
forge refs on all of them, and could equally forge the log.

**Test.** `ReplicaLayoutTest`, `ReclaimRulesTest`, `OverwriteGuardTest.redoOfAnUnflushedReplicaFindsOnlyAModification`, `ModifiedReplicaTest.oldVolumeThatItsMemberNeverFlushedDiverges`,
and two cases of the git module's `DivergenceTest`. No test computes a collision of the digest. `TornChunkEditTest` is expected to fail.

**Cost.** The check of an old repository reads its refs once more, and the unlink lists the files once more; not measured. A report has one more field.

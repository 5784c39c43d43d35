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
| In a chunk that was being written at a crash | It could be a write that a power loss tore | The member's log now [has every write](bug-power-loss-diverges-volume.md) that reached the image, so fewer chunks are excused. A chunk that only shares a sector with such a write is no longer excused after a host restart |

**What remains.** A trim does not log the hashes that it replaces, so after a crash redo cannot tell an edit from the data that the trim had yet to erase. No fix was tried for that,
for git's lock and temporary files, or for an unflushed repository. A crash during the unlink forgets the list of checked files. Someone who can write to every member's disk can
forge refs on all of them, and could equally forge the log.

**Test.** `ReplicaLayoutTest`, `ReclaimRulesTest`, `OverwriteGuardTest.redoOfAnUnflushedReplicaFindsOnlyAModification`, `ModifiedReplicaTest.oldVolumeThatItsMemberNeverFlushedDiverges`,
and two cases of the git module's `DivergenceTest`. No test computes a collision of the digest. `TornChunkEditTest` covers the torn chunk; its case of a trim is expected to fail.

**Cost.** The check of an old repository reads its refs once more, and the unlink lists the files once more; not measured. A report has one more field.
A chunk that a device really tore between sectors makes a move DIVERGED if the copy is sealed before that member's next scrub. A chunk that is wholly old or wholly new does not.

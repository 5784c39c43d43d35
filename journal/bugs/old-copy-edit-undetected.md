# Some edits of an old copy are deleted instead of DIVERGED

**Found by** a review by a model.

**Symptom.** Six kinds of edit were deleted with the old copy.

**Cause.** See each kind.

**Fix.** Partial.

| Edit | Cause | Now |
|---|---|---|
| Through an open directory, during the unlink | Leases do not apply to directories | The unlink deletes only the files that passed the last check. The others move to `ID-EPOCH.saved-RANDOM`, which every sweep reports |
| In a second directory of the replica, at its path in `quarantine/` (found later, by moving directories during a drain) | After the failed rename, the member located the replica there, while its store read the refs in `copies/` | The directory in the way of a rename is saved. So is one that reappears in `copies/`, which used to defer the unlink until a restart (`ReplicaUnlinkTest`) |
| In a volume that its member had never flushed | Redo deleted the files and started again | Redo keeps them, and compares each chunk as after any other crash |
| Objects in a repository whose first flush a crash interrupted | Redo deleted the files and started again | If it has a loose object or a pack of git, it is first renamed to `ID-EPOCH.saved-RANDOM` |
| In a repository's `config` | It was not read | A line that no release writes is a difference |
| Of refs that keep the additive digest | Only the digest was compared | Each member compares the files with its refs one by one, and reports a SHA-256 of them. A replica that differs from the majority is modified |
| In a chunk that was being written at a crash | It could be a write that a power loss tore | The member's log now [has every write](power-loss-diverges-volume.md) that reached the image, so fewer chunks are excused. A chunk that only shares a sector with such a write is no longer excused after a host restart |

**What remains.**

| Edit | Attempt or argument |
|---|---|
| Under an unflushed trim, at a crash | Tried: every trim logs the hashes that it replaces. That finds the edit, but eight tests of the volume store fail. A change outgrows the size that is reserved from its request alone, and at 8 bytes per chunk a trim of 2 GiB of data fills the largest entry. Limiting it to short trims was not tried |
| Through an open directory, with a restart during the unlink | Tried: a start saves what is left in the trash. That keeps the edit, but also every unmodified replica whose unlink a restart interrupted, and each then blocks a drain until an operator deletes it. Storing the list of checked files, with one more synced file per deletion, was not tried |
| In a lock or temporary file of git | Tried: they count as differences. Then the leftovers of a killed `git pack-refs` make a move DIVERGED (`StockMaintenanceTest`). Git reports no write as done before it has renamed such a file |
| Without a new object, in a repository whose first flush a crash interrupted | Saving every such directory would also save the member's own partial refs and `config`. No state record exists yet that could tell them from an edit |
| Refs that are chosen to keep the digest | No fix is possible against such a writer. It acts on purpose and can write to the member's disk, which also holds every hash and log entry that the member could compare with. On most members, it can forge the group's log |

**Test.** `ReplicaLayoutTest`, `ReclaimRulesTest`, `OverwriteGuardTest.redoOfAnUnflushedReplicaFindsOnlyAModification`, `ModifiedReplicaTest.oldVolumeThatItsMemberNeverFlushedDiverges`,
and three cases of the git module's `DivergenceTest`. No test computes a collision of the digest. `TornChunkEditTest` covers the torn chunk; its case of a trim is expected to fail.

**Cost.** The check of an old repository reads its refs once more, and the unlink lists the files once more; not measured. A report has one more field.
A chunk that a device really tore between sectors makes a move DIVERGED if the copy is sealed before that member's next scrub. A chunk that is wholly old or wholly new does not.

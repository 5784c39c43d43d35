# The repair of a current volume overwrote another program's blocks

**Found by** a review by a model.

**Symptom.** A block that was written straight to a replica's image was found as damage, and overwritten.

**Cause.** Only the repair of an old copy saved the unexpected chunks.

**Fix.** A patch saves exactly the chunks that it overwrites. A restore, a rebase and the discarding of files first save each chunk that differs from its hash, if the replica
is corrupt or was written at a crash. Different content of a chunk that was saved before goes to `data.2`, and so on.

**Test.** `ModifiedReplicaTest.repairOfACurrentVolumeSavesAForeignBlock`; `patchSavesEachContentThatItOverwrites` and `copyOfModifiedDataOmitsAWriteThatACrashInterrupted` in `VolumeRestoreTest`.

**Cost.** Such a restore reads the replica once more; not measured. Damaged chunks are saved too, since nothing tells them from a write. They stay until an operator deletes them, and a repair waits while they do not fit.

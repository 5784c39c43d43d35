# A repair overwrote a ref that another program had changed

**Found by** an independent test by a model.

**Symptom.** A branch was pushed straight to a replica of a current copy. The scrub reported it, and the repair deleted it a second later.

**Cause.** A restore deleted all ref files of the directory that it reused. So did a rebase from the old copy, and the discarding of unreadable files.

**Fix.** Each first compares the refs with the state file. If they differ, it hard-links the whole replica to `ID-EPOCH.saved-RANDOM`, a bare
repository that is logged, reported by every sweep and never deleted. The comparison follows the download, so it covers a write during it.

**Tests.** `RestoreTest.restoreSavesTheReplicaOnlyIfAnotherProgramChangedARef`, `ModifiedReplicaTest.repairOfACurrentCopySavesAForeignRef`.

**Cost.** A restore into an existing replica reads its refs twice more; not measured. A saved directory keeps its packs' space, and blocks
`namespace remove`, until an operator moves it away.

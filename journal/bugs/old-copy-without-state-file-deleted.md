# A modified old copy without its state file was repaired and deleted

**Found by** an independent test by a model.

**Symptom.** `rsync --delete` over a closed old replica removed its state file. The member restored it from a peer without a warning, and the sweep deleted it.

**Cause.** A directory without a readable state record counted as an unfinished create or restore, which holds nothing to lose.

**Fix.** A member now creates `incomplete/ID-EPOCH` before it creates or restores a replica, and removes it once the state is durable.
Files with neither a state nor that marker are corruption. In an old copy that is a divergence. In a current copy, the repair first renames the
directory to `ID-EPOCH.saved-RANDOM`, which every sweep reports. A path that cannot be examined no longer counts as absent.

**Test.** `ModifiedReplicaTest.oldCopyWithoutAStateFileDiverges`.

**Cost.** One more empty file is created and deleted for each create and restore; not measured. The first start [adds the markers](upgrade-diverges-unflushed-volume.md)
that earlier releases did not write.

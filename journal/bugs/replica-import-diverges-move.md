# replica-import-diverges-move

**Found by** an independent test by a model.

**Symptom.** `repo import` of a replica's path, which the runbook directs, made that copy's move DIVERGED and changed the fingerprint of `move diff`.

**Cause.** The importer stored `mover-source-id` in the replica, where any unknown file counts as a modification.

**Fix.** A directory with `mover-state` gets no id, and is identified like a read-only source.

**Test.** `SourceIdentityTest.leavesAnImportedReplicaUnmodified`.

**Cost.** None.

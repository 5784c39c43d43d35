# After a restart, a replica that could not be unlinked counted as unlinked

**Found by** an independent test by a model.

**Symptom.** One file of an old replica was immutable. After its member restarted, the move was COMPLETED and the drain EMPTY, with the file still in
`trash/`. The member also stopped finishing its other deletions in the background.

**Cause.** A start gave each trashed replica a random name, so no deletion waited for it. The error from emptying the trash ended the whole task.

**Fix.** A trash entry keeps its copy's id in its name, and a deletion completes only when no entry has that id. A failed unlink is logged and delays no other.

**Test.** `ReplicaUnlinkTest.replicaThatCannotBeUnlinkedIsAwaitedAcrossARestart`.

**Cost.** One listing of `trash/` for each batch of deletions.

# Redo deleted a modified replica that had no state file

**Found by** an independent test by a model. A model's review had noted the case of an empty repository.

**Symptom.** A member restarted while a DIVERGED copy's `Create` was still in its log, and replaced the modified replica with a new one.
The old copy of an empty repository needed no restart.

**Cause.** Redo from version 0 deleted any directory that did not open, taking it for its own unfinished create.

**Fix.** It deletes only a directory that has the [marker](old-copy-without-state-file-deleted.md) of unfinished work. Any other is corrupt.
If the leader confirms that the copy is current, the repair saves the directory before it redoes the log.

**Tests.** `ModifiedReplicaTest`: `oldCopyWithoutAStateFileDiverges`, `oldCopyOfAnEmptyRepositoryWithoutAStateFileDiverges` and
`redoOfACurrentCopySavesADirectoryWithoutAStateFile`.

**Cost.** None beyond the marker.

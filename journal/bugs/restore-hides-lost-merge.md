# restore-hides-lost-merge

**Found by** an independent test by a model. A regression of the fix of [repeated-restore-false-conflict](repeated-restore-false-conflict.md).

**Symptom.** `node rebuild-group` lost an exported fast-forward. A repeated restore then exited with 0 and "changed in mover and kept".

**Cause.** The importer took the presence of the export's object for proof that the export was older. A write of refs alone adds no object.

**Fix.** The conflict also remains unless the export's `mover-export.history` names the repository's current copy and history.
That file must [follow the refs](interrupted-export-hides-lost-ref.md).

**Test.** `RolledBackExportTest.repeatedRestoreReportsALostUpdateThatAddedNoObject`.

**Cost.** One request for a repository with a conflict. The false conflict returns after a move.

# repeated-restore-false-conflict

**Found by** an independent test by a model.

**Symptom.** After a restore, a push, an export to the same backup and another push, a repeat of the restore failed with "changed in both the source and mover".

**Cause.** The source was now an export of the destination, so mover's earlier changes counted as the source's.

**Fix.** If the source is the destination's own export, and mover stores the export's value of such a ref, the ref is kept with the usual warning. A missing object shows lost writes, and remains a conflict.
Skipping the comparison for an own export would have hidden those.

Since [restore-hides-lost-merge](bug-restore-hides-lost-merge.md), the export's recorded history must also be intact, and at first only the current copy could show that.
`GET /repositories/history` now follows the copies' predecessors, which tombstones keep, back to the export's epoch. Each later copy must come from a move, and its group must have its initial history:
an unchanged export reads a later copy without recording it, so a recovery there may have lost an exported value.

**Test.** `BackupRestoreTest.repeatedRestoreKeepsRefsThatChangedBeforeAndAfterTheExport`, and `RolledBackExportTest.repeatedRestoreKeepsLaterPushesAfterAMove`, which moves twice and deletes the old copies.
`repeatedRestoreReportsAnUpdateThatWasLostBeforeAMove`, `repeatedRestoreReportsALostUpdateThatAnUnchangedExportHasReadAfterAMove` and `CopyInspectorTest` check that real losses remain conflicts.

**Open.** The conflict remains without evidence: if 0.2.0 wrote the export, or the repository has since left a namespace that is now removed, or entered one that was ever recovered or rebuilt.
An export of 0.2.0 has no history, and a `node rebuild-group` of 0.2.0 leaves only a new random group id. The other two need a history that each move stores in the log, which was not tried.
Accepting a descendant of the exported value would hide a lost force push. `RolledBackExportTest.repeatedRestoreKeepsLaterPushesWithAnExportOfThePreviousRelease` is expected to fail.

**Cost.** Two requests for each such ref. One API route and one field of a group's status; for a repository with a conflict, the gateway sends two requests for each move since the export.

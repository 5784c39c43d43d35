# A name that was reused in another case was not restored

**Found by.** An independent test by a model, on separate processes.

**How it showed.** The exports of a deleted `acme/Web` and a live `acme/web` both stayed, and the restore refused both.

**Cause.** The exporter found a name's former owner by its exact path.

**Fix.** `ExportReconciler` compares names as the directory and the importer do.

**Test.** `BackupRestoreTest.archivesTheExportOfAFormerOwnerInAnotherCase`.

**Cost.** None beyond that of `second-rename-restores-older-export`.

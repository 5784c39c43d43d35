# A killed export left renamed repositories out of the backup

**Found by.** An independent test by a model, on separate processes.

**How it showed.** After 40 renames and a killed export, a restore exited with 0 and lacked about half of the repositories.

**Cause.** All renamed exports passed through the archive, which a restore skips. An I/O error ended the run in the same state.

**Fix.** `ExportReconciler` renames each export directly. One that blocks another and whose own name is not free yet becomes `renamed/ID`, which a restore finds. The new marker is written beside the old one before the directory moves, so the next run completes an interrupted rename. An error fails one repository. A second listing confirms a deletion before its export is archived.

**Test.** `BackupRestoreTest.keepsARenamedExportThatCannotBeMoved`, `exchangesTheNamesOfTwoExports` and `completesARenameThatWasInterruptedBeforeItsMarker`.

**Cost.** A run that archives lists the repositories twice (not measured). The marker's format is unchanged.

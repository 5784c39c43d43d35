# A restore skipped exports without a message

**Found by.** An independent test by a model, on separate processes.

**How it showed.** `repo unbundle` exited with 0 without the exports below a symbolic link, or without one that had lost its marker.

**Cause.** The search followed no link, although an export writes through them, and ignored a directory without a marker.

**Fix.** `ExportFinder` follows links, for renames and `--prune` too, and reports a dangling link or a missing marker, which gives `repo unbundle` exit status 1. Inside a backup, `repo import` follows links to exports as well.

**Test.** `BackupRestoreTest.restoresExportsBelowASymbolicLink`.

**Cost.** None.

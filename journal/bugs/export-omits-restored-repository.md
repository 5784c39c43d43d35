# An export took a restored repository for a deleted one

**Found by.** An independent test by a model, on separate processes.

**How it showed.** After a `repo restore` that could not update the directory, `repo export --prune` archived the live repository and exited with 0.

**Cause.** The exporter trusted the listing's `closed`, which is a hint.

**Fix.** It asks `show`, which reads the current copy, about each repository that is listed as closed. If that does not confirm the deletion, the export is attempted, and succeeds or fails.

**Test.** `BackupRestoreTest.exportsARepositoryThatOnlyTheListingCallsDeleted`.

**Cost.** One request for each deleted, unpurged repository in each listing (not measured). Such a repository fails while its namespace is unavailable.

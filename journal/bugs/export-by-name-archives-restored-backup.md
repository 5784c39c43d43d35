# export-by-name-archives-restored-backup

**Found by** an independent test by a model.

**Symptom.** After a restore into a new cluster, `repo export NAME` archived the exports of all repositories and wrote only that one. The next restore exited with 0 without the others.

**Cause.** The search for renamed exports archived every export whose name had a new owner, before any export was written and whether or not that owner was selected.

**Fix.** Unless its repository's deletion is recorded, such an export stays until its successor is complete. That is written as `renamed/ID`; the predecessor is then archived, and the
successor takes its path. A restore thus finds one of them after a kill or a failure at any step.

**Test.** `BackupRestoreTest.keepsARestoredExportUntilItsSuccessorIsComplete`.

**Cost.** Two more renames for each repository in the first export after a restore (not measured), which leaves an empty directory `renamed`.

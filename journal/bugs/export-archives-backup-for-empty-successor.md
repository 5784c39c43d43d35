# export-archives-backup-for-empty-successor

**Found by** an independent test by a model.

**Symptom.** A repository was exported while it was being restored under a temporary name, and was then renamed. An export of another repository archived its backup, and moved the empty export to that path.
No release had this.

**Cause.** Any export of the name's new owner counted as complete, however old.

**Fix.** That export is updated before its predecessor is archived, even if the run does not select its repository.

**Test.** `BackupRestoreTest.updatesAnEmptySuccessorBeforeItReplacesARestoredExport`.

**Cost.** Such updates run one at a time, and are reported as UNCHANGED if the run also selects the repository.

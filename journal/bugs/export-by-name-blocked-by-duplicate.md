# export-by-name-blocked-by-duplicate

**Found by** an independent test by a model.

**Symptom.** `repo export NAME` failed on every repeat if 0.2.0 had left a second export of a renamed repository under that name.
The fix of [export-archives-newer-duplicate](export-archives-newer-duplicate.md) had caused this; no release had it.

**Cause.** A repository with several exports was skipped unless the run updated it.

**Fix.** An export that occupies a required name is archived, if the repository also has one under its own name.

**Test.** `BackupRestoreTest.duplicateExportDoesNotBlockTheNewOwnerOfItsName` fails without the fix. The original case passes.

**Cost.** None.

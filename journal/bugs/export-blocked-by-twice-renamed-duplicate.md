# export-blocked-by-twice-renamed-duplicate

**Found by** an independent test by a model.

**Symptom.** 0.2.0 exports a repository by name as A, and after a rename as B. It is renamed to C, and a new repository takes B.
`repo export B` then failed until a run over all repositories. If it was renamed back to A instead, the newer export entered the archive.

**Cause.** `ExportReconciler` resolved the duplicates of an unselected repository only if one had its current name, and then did not update that one.

**Fix.** If a duplicate occupies another repository's name, the run resolves the duplicates and updates the remaining export, as for a selected repository.

**Test.** `BackupRestoreTest.duplicateExportsOfATwiceRenamedRepositoryFreeTheFormerName`.

**Cost.** Such a run fetches a repository that was not selected, once.

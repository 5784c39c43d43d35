# A second rename replaced an export with an older one

**Found by.** An independent test by a model, on separate processes.

**How it showed.** After two renames, a repository's bundles were those of an earlier, archived export.

**Cause.** An export by name wrote a second export of a renamed repository. The archive gave the newer of two a random suffix, and returned the older.

**Fix.** An export by name or prefix moves the existing export too, and a rename no longer uses the archive. The archive gives the suffix to the older export.

**Test.** `BackupRestoreTest.keepsEveryBundleAcrossTwoRenames`.

**Cost.** An export by name searches the output directory if one of its repositories has no export at its path (not measured).

# Valid names did not fit the layout of a backup

**Found by.** An independent test by a model, on separate processes.

**How it showed.** With the repositories `HEAD/x` and `objects/y`, a restore took the whole backup for one repository. A segment of 252 characters (248 for bundles) could not be exported.

**Cause.** A directory named `HEAD` counted as git's file, and the format's suffix exceeded the limit of 255 bytes for a file name.

**Fix.** `HEAD` must not be a directory. A last segment that is too long is split by `@/`, which no name contains, and the importer joins it.

**Test.** `BackupRestoreTest.restoresNamesThatResembleAGitDirectory` and `restoresANameOfTheMaximumLength`.

**Cost.** The layout changes only for names that could not be exported.

# A restore followed a link to an older backup

**Found by.** A model that tested the preceding fixes on separate processes.

**How it showed.** With such a link in the backup, `repo unbundle` wrote the older version and failed on the current one.

**Cause.** The fix of `unbundle-skips-exports-silently` followed every link.

**Fix.** Below a link, an export counts only if the link is part of its repository's name.

**Test.** `BackupRestoreTest.unbundleIgnoresALinkToAnOlderBackup`.

**Cost.** None.

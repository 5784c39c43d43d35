# A restore skipped a name that contains `.mover-parent`

**Found by** an independent test by a model, on separate processes.

**Symptom.** `repo import BACKUP` omitted the repository `.mover-parent/x` without a notice, and exited with 0.

**Cause.** The fix of [import-follows-hook-parent-links](import-follows-hook-parent-links.md) skipped every directory of that name, which is valid in a repository's name.

**Fix.** The search skips only the symbolic links below such a directory.

**Test.** `BackupRestoreTest.restoresANameThatResemblesTheMirrorOfAHooksDirectory`.

**Cost.** None.

# An export archived the newer of two exports

**Found by.** A model that tested the preceding fixes on separate processes.

**How it showed.** Version 0.2.0 had left two exports of a renamed repository. After a `git gc`, the export of another repository archived the current one.

**Cause.** The fix of `second-rename-restores-older-export` chose by modification time if the repository was not selected.

**Fix.** A run chooses between duplicates only if it then updates that repository.

**Test.** `BackupRestoreTest.keepsBothExportsOfARepositoryThatIsNotSelected`.

**Cost.** None.

# export-ignores-recorded-deletion

**Found by** an independent test by a model.

**Symptom.** If all exports in a directory were of deleted repositories, `--prune` kept them, and a restore brought them back.
The fix of [export-archives-unrestored-backup](export-archives-unrestored-backup.md) had caused this; no release had it.

**Cause.** The exporter recorded such ids as another cluster's, and never asked whether their deletion was recorded.

**Fix.** It always asks. Ids are random, so no other cluster records their deletion, and the files `foreign*.json` are no longer needed.

**Test.** `BackupRestoreTest.prunesADirectoryWhoseRepositoriesAreAllDeleted`.

**Cost.** Up to two requests for each export of another cluster that a run could archive.

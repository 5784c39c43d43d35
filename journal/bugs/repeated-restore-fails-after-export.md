# repeated-restore-fails-after-export

**Found by** an independent test by a model.

**Symptom.** If `repo export` wrote to a backup between two runs of its restore, the second refused every restored repository as another source. No release had this.

**Cause.** The export at that path had the restored repository's id, and the baseline the former one.

**Fix.** An export of the destination itself may replace a baseline's source. The baseline and the checks for missing files still apply, so later pushes to mover are kept.

**Test.** `BackupRestoreTest.repeatsARestoreAfterAnExportHasReplacedItsSource`.

**Cost.** None.

# older-export-rewinds-refs

**Found by** an independent test by a model.

**Symptom.** After a newer backup was restored, an older one at the same path rewound a branch and deleted a tag, if it held their objects.

**Cause.** The importer refused an older export only if it lacked the object of a replaced value.

**Fix.** An export with an earlier time changes nothing. The time now increases even if the clock is set back. `repo unbundle` records the time of the last bundle (new-bundle-chain-counts-as-older). Without a time, as after 0.2.0, only the test of the objects remains.

**Test.** `BackupRestoreTest.olderExportWithEveryObjectDeletesNoRef`.

**Cost.** The order depends on the clocks of the exporting hosts.

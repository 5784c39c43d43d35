# A lease below the renewal interval fails a running export

**Open.** Nothing is lost: the export exits with status 1 and leaves no image.

**Symptom.** With `sweep.temporaryLease=3s`, the snapshot of a running `volume export` was purged after 4 s.

**Cause.** `TemporarySnapshot` renews every 5 s whatever the lease is, and the setting accepts any positive duration.

**A fix.** A minimum for the setting, or a renewal interval that follows from the lease.

**Test.** `SettingsTest.leaseBelowTheRenewalIntervalIsRefused` is expected to fail.

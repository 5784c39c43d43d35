# A task that could not create a temporary file logged every run

**Found by** an independent test by a model, as a lead.

**Symptom.** While no file can be created in the data directory, the `witness` task logs a warning every second.

**Cause.** A periodic task logs a failure unless its text equals the previous one, and the text held the temporary file's random name.

**Fix.** Every periodic task compares a file system's errors without their paths.

**Test.** `PeriodicTaskTest.repeatedFailureToCreateATemporaryFileIsLoggedOnce` fails without the fix. It uses a missing directory in place of a full disk.

**Cost.** If consecutive runs fail for the same reason on different files, only the first file is logged.

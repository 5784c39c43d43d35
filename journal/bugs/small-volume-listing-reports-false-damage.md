# small-volume-listing-reports-false-damage

**Found by** `DestinationCrashTest`, in one of three runs, before any release.

**Symptom.** A source replica of a small volume that was being written was marked DAMAGED: "the hashes do not match their sum". No data was wrong.

**Cause.** Before it captures a small volume under the lock, the snapshot reads it once to fill the page cache. That read verified the hashes without the lock, and so could see a write's hashes before its sum.

**Fix.** It uses the replica's consistent read.

**Test.** `VolumeRestoreTest.firstAnswerOfASmallVolumeTakesNoConcurrentWriteForDamage`.

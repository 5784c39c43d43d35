# restore-waits-for-source-hashes

**Found by** `DamagedLeaderTest.volumeIsServedAfterTheLeadersRestoreWasInterrupted`, which timed out in CI.

**Symptom.** The restore of a damaged volume did not begin while its source answered no requests for data.

**Cause.** A regression of [saving only the chunks that differ from the source](repair-fills-disk-with-saved-chunks.md). That needs the source's hashes, and a failed fetch ended the restore.

**Fix.** `SavedImages` then saves every chunk that differs from its own hash, which includes all that it would otherwise save. The space check is the same, so it saves all or none.

**Test.** That test, and `VolumeRestoreTest.copyOfModifiedDataHasEveryUnconfirmedChunkIfTheSourceFails`. Both fail without the fix.

**Cost.** If a volume's hashes are damaged and its source fails at that moment, intact chunks are saved too, provided that they fit.

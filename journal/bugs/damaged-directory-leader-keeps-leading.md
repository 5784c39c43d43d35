# A directory leader with a damaged table file kept leading

**Found by.** An independent test by a model.

**Symptom.** One flipped bit on the leader made listings, exports and some git requests fail until an operator stopped it. It was listed as ready.

**Cause.** The checksum error went only to the caller.

**Fix.** A member whose read finds corruption logs it, is listed as not ready, and hands leadership to a voter that has found none. The failed call is retried there.
It does not halt: its log is intact, so it still counts toward the majority, and a sole member still serves the intact records. An operator erases it.
Nothing scrubs the tables, so damage is found only when it is read.

**Test.** `RecoveryTest.damagedLeaderHandsOverToAnIntactVoter` and `DirectoryStoreTest.readOfADamagedTableMarksTheStore`.

**Cost.** One field in a member's status.

# damaged-chunk-fails-write-batch

**Found by** a model that read the code.

**Symptom.** A write to part of a damaged chunk that no member can repair failed the other writes of its batch.

**Cause.** The gateway merges writes into a batch, the leader merges batches into an entry, and both failed as a whole.

**Fix.** The gateway sends each write of a batch alone once its hold has ended without any application. The leader commits the batches of a refused entry one at a time.
A trim that shares a batch with writes to a full namespace now succeeds in the same way.

**Test.** `NbdBatchingTest.damagedChunkFailsOnlyTheWriteThatNeedsIt`. No test covers the change in the leader.

**Cost.** The other writes still wait for one hold timeout.

# start-halts-once-per-failed-file

**Found by** an independent test by a model, of the fix named below.

**Symptom.** After a thin pool had been full for a moment, 25 of 25 starts of a node halted, each at another file.

**Cause.** A regression of [the start's fsyncs](start-waits-for-foreign-data.md). Linux reports an unseen writeback error to
the first fsync of each file, and that halted the node.

**Fix.** A failed fsync of the start is logged, and the file's cached pages are dropped, so that recovery reads what the device
holds. Every later fsync still halts.

**Test.** `SyncFailureTest.aStartContinuesPastAFileWhoseWritebackHasFailed`.

**Cost.** None.

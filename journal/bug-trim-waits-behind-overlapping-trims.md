# A trim waits behind trims that overlap a held write

**Found by** an independent test by a model.

**Symptom.** On a full namespace, a trim that overlapped nothing waited 4.9 s of a hold timeout of 6 s.

**Cause.** A trim that overlaps a held write occupies a sender while it waits. That wait counted as a slow batch, which left trims only one sender.

**Partial fix.** A slow batch of trims does not reduce the senders while the session is out of space (`NbdBatchingTest.trimThatWaitedForARefusedWriteDoesNotThrottleTrims`).

**Open.** A trim still waits if it shares a batch with such a trim, or if such trims occupy every sender. No fix was attempted: a batch would have to wait for its predecessors before it takes a sender.

**Test.** `NbdBatchingTest.trimCompletesWhileEverySenderHasAnOverlappingTrim` is expected to fail.

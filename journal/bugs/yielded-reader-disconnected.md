# yielded-reader-disconnected

**Found by** a review by a model, of two changes that had weakened `NbdMemoryTest` after it failed.

**Symptom.** A paused NBD reader that had given up its queued replies, and held one of 1 MiB, was disconnected after 5 s
whenever any request waited for memory, even one of an unavailable namespace that it could not help.

**Cause.** The short timeout depended only on the existence of a waiter.

**Fix.** `StalledPayloads` adds up the stalled payloads of a server. The short timeout applies only while they hold more
than a quarter of what the longest request leaves of a namespace's share. With a heap too small for that, it always applies.

**Rejected.** Dropping the reply that is partly sent: its rest would come from another version.

**Test.** `NbdMemoryTest.pausedReaderThatHasYieldedIsKeptWhileOthersWait` fails without the fix. The weakened cases are restored: the default
timeout, 48 reads, the neighbour's transfer, and readers that resume in turn. They hold the reads until the memory is
exhausted, instead of polling for a passing state.

**Cost.** Beside an unavailable namespace, a long request can wait for a stalled one for 60 s instead of 5 s.

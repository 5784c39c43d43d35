# connectivity-check-deadlocks-work-pool

**Found by** an independent test by a model.

**Symptom.** The check of a repository with 1.6 million objects and a wide tree never ended on a heap of 512 MiB, and pushes to
other repositories hung. The fix of [sweep-overloads-destination](sweep-overloads-destination.md) had caused this; no release
had it.

**Cause.** A walk held the whole `work` pool while its own readers waited for that pool.

**Fix.** Walks take turns in the earlier pool `connectivity_checks`. A semaphore was rejected as a second limiter.

**Test.** `FetchMemoryTest.connectivityCheckWaitsWhileOtherChecksHoldTheirShare` now names that pool. It fails with the
former pool. No test in the suite has a repository of that size. Both original cases pass.

**Cost.** Walks share a tenth of the heap, so fewer run at once. A walk that needs more runs alone, and is charged only that much.

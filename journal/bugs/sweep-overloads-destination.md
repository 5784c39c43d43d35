# A sweep's connectivity checks overloaded the destination

**Found by** an independent test by a model, of the fix for [a forgotten finding](k2-restart-forgets-scrub-finding.md). No release had it.

**Symptom.** After 128 repositories of 400,000 objects had moved, a sweep gave the destination's node about 1,400 threads. It stopped answering, and the old copies were kept.

**Cause.** The sweep's check now walks each repository. Only the sequential scrub had done that, so nothing bounded concurrent walks.

**Fix.** A walk reserves memory by its object count, as a merge does, so walks take turns. At first that [could deadlock](connectivity-check-deadlocks-work-pool.md).

**Test.** `FetchMemoryTest.connectivityCheckWaitsWhileOtherChecksHoldTheirShare`.
It fails without the reservation.

**Cost.** Walks queue: the sweep above took 49 s on a shared 32-core host, where 0.2.0, which walks nothing, took 3 s for larger repositories.

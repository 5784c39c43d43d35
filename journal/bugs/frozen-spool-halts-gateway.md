# A frozen spool disk halted a gateway

**Found by** an independent test by a model. It was a regression of the fix of [spooled-clones-stall-gateway](spooled-clones-stall-gateway.md), and was never released.

**Symptom.** With the spool frozen and a limit of 1,024 threads, 1,200 clones made the gateway exit with status 70.

**Cause.** Each blocked call of `SpoolFile` took a platform thread of the unbounded pool, until the process could start no other thread.

**Fix.** The calls share a bounded executor of `WorkerThreads` with 64 threads. Further callers wait in its queue, and occupy no carrier.

**Test.** `SpoolFileTest.blockedCallsShareABoundedNumberOfThreads`.

**Cost.** While 64 calls wait for the disk, other calls to spool files wait too.

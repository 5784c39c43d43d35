# uploads-block-all-connections

**Found by** an independent test by a model.

**Symptom.** About 5,000 unfinished pushes of one token made a TLS gateway with a heap of 512 MiB close every new connection, those of
`/healthz` and `token revoke` included. The fix of [unauthenticated-headers-exhaust-heap](unauthenticated-headers-exhaust-heap.md)
caused this.

**Cause.** Connections with an authenticated request are never closed, and had no bound. Once they filled the pool, each new connection
was the only candidate for eviction.

**Fix.** A request is admitted only within its token's share of the pool, and otherwise gets 503; a revocation is exempt. The other
connections keep 2% of the heap whatever the admitted ones hold. Closing the newest uploads instead was rejected: the pool's limit
falls when other pools grow, and that would abort pushes in progress.

**Test.** `ConnectionMemoryTest.uploadsOfOneTokenLeaveSpaceForOtherClients`. The original case passes.

**Cost.** The pool can exceed its limit by 4% of the heap. One token gets 7/8 of it. Two short critical sections for each request; not
measured.

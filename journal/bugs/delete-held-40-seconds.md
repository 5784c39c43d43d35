# delete-held-40-seconds

**Found by** an independent test by a model. A review by a model found the same fault in small git reads.

**Symptom.** Without the directory, a delete, close, restore or reopen was answered after 40 s, twice `gateway.holdTimeout`. A ref
advertisement whose only attempt lasted for the whole hold was then held again as a stream.

**Cause.** Each call of a request started a timeout of its own, and the directory's ignored the setting.

**Fix.** A request that creates or changes one resource has one deadline, which its calls to the directory and to storage share. The
stream that follows a small read continues that read's hold. A call that begins at the deadline still gets 1 s, so that the last step
of an action can succeed. A name that the gateway has not cached adds a lookup of at most 5 s.

**Tests.** `AuditOutageTest` and `NonblockingGitServiceTest.readThatOutlastsItsHoldIsNotHeldAgainAsAStream`. The original case passes.

**Cost.** A `gateway.holdTimeout` below 20 s now also shortens these requests' wait for the directory.

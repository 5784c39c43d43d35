# frozen-gateway-stalls-reads

**Found by** an independent test by a model.

**Symptom.** A gateway froze with long reads of 28 volumes in flight. A long read through another gateway then waited for 2 min.

**Cause.** Storage holds the memory of a read until the gateway has received it, and only volumes had shares of that pool.

**Fix.** A read names its gateway process, which is now the outer owner in the pool. A short timeout for responses was rejected: it would abort reads on a slow link.

**Test.** `ReplicaReaderTest.frozenGatewayLeavesMemoryForAnother`. The original case passes.

**Cost.** One field. One gateway can use three quarters of the pool. Older gateways have one share together, and so do the reads that a member forwards.

# Idle HTTP connections kept the memory that an NBD request waited for

**Found by** an independent test by a model, as a lead, and then reproduced with a listener and a small budget in one process.

**Symptom.** Idle connections held 35% of the heap, and the largest NBD reservation was not granted.

**Cause.** A waiting request lowers the limit of the connections' pool, but that limit was enforced only when a connection grew.

**Fix.** The listener also enforces it every second.

**Test.** `ConnectionMemoryTest.idleConnectionsYieldToAWaitingNbdRequest`, which fails without the fix.

**Cost.** Such a request waits for up to a second.

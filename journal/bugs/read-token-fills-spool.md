# A read token filled a gateway's spool

**Found by** an independent test by a model.

**Symptom.** Five stalled, compressed fetch requests took the whole spool, and a push to another repository was refused.

**Cause.** The spool had one counter and no shares.

**Fix.** It is a `SharedLimit`, divided by repository and then token or, for a token for all resources, by token and then repository. A single request
may still use all that is free.

**Tests.** `SpoolFactoryTest`.

**Cost.** Concurrent requests of one token to one repository get 9/16 of the spool, 36 GiB by default. A lock per 64 KiB on disk; not measured.

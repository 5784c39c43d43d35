# A rebuild revived a purged repository

**Found by** an independent test by a model.

**Symptom.** A purged repository with a diverged old copy came back as live, routed to a removed namespace, and could be neither read nor deleted.

**Cause.** The only record of the purge was a tombstone, which `namespace remove` erased. The rebuild took the missing successor for an unavailable
current copy.

**Fix.** A removed incarnation held no copy, so a route that ends there means a purge. If a namespace is lost in the same rebuild, the resource may
have moved there instead, so it is routed there and `declare-lost` recovers it. Under a reused name, a missing record may also come from
`rebuild-group`; it then means a purge only if the sweep would delete no copy as a result.

**Tests.** `ErasedRouteTest`.

**Cost.** None.

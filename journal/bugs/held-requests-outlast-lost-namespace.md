# Requests for a lost namespace waited for their whole hold

**Symptom.** After `declare-lost` had settled a resource, requests that a gateway held for it could still wait for `gateway.holdTimeout`.

**Causes.** A queued request left the queue early only for a later route. One for a deleted resource needed a probe, of which there are 50 a second.
A request that was activating a destination repeated that call for the rest of its hold, without reading the route.

**Fix.** A removed route also ends the wait, and an activation reads the route again after 5 s. Requests for a resource that is not yet settled still wait, because it may be recovered.

**Tests.** Two cases in `LostNamespaceTest`.

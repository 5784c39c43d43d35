# One read token blocked a gateway's API

**Found by** an independent test by a model.

**Symptom.** 1,024 requests with stalled bodies took every permit, so that not even their token could be revoked through that gateway.

**Cause.** All tokens drew from one semaphore. A token for all resources could likewise take every git permit, across many namespaces.

**Fix.** `SharedLimit` applies the memory pools' rule of three quarters to the permits. All tokens but administrators' form one owner, divided by
resource and token. A revocation needs neither a permit nor memory, and a revoked token's request ends at its next byte. A token may use seven eighths
of the git permits that other tokens leave. No deadline was added, since it would cut off slow uploads.

**Tests.** `ApiServiceTest`, `RequestLimiterTest`.

**Cost.** Of a gateway's 1,024 API requests, one token alone gets 768 as an administrator, 576 for all resources, and 432 for one resource.

# A request that was opened before a revocation ran after it

**Found by** an independent test by a model.

**Symptom.** A client sent the head of a request, and its body only after the token was revoked or had expired. The request deleted a repository.

**Cause.** The token was checked once, before a body of unbounded duration.

**Fix.** `Exchange` checks the token after each read of a body, the last one included, for the API and for git. A query, such as a long poll, is
checked again before its result is sent.

**Tests.** `ApiServiceTest`, `GitRevocationTest`.
With the check in `Exchange` disabled, four of the five cases of `GitRevocationTest` fail. The small fetch request passes, because it is authenticated
again after it is buffered; the ref listing was added for the path that is not.

**Cost.** An upload fails with 401 if its token expires before its end. A few set lookups per read; not measured.

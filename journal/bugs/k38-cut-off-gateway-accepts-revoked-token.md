# A cut-off gateway accepted a revoked token

**Found by** an independent test by a model.

**Symptom.** A gateway that was cut off from the directory acknowledged pushes and NBD writes with a revoked token for as long as the partition
lasted.

**Cause.** Gateways learned of revocations only from the directory, although every namespace stores them.

**Fix.** While the directory's change stream is 1.5 s overdue, the gateway asks every storage node twice a second for its fingerprint of the
revocations, and reads them from the namespace when one changes. What it learns from any namespace applies to git, NBD and the API, for all resources.
It keeps serving without the directory. Having storage check each request would have protected only the namespace that stores the revocation. A
gateway that reaches no node with the revocation cannot learn of it.

**Tests.** `TokenSafetyTest`.
Its cut-off case fails without the polling: the gateway still accepts the token after two minutes.

**Cost.** Only without the directory: two status calls a second from each gateway to each storage node, [since bounded](../fast-failover.md#other-costs-of-the-same-path) to 64 a second for each gateway. Not measured.

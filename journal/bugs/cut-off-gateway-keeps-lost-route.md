# A gateway writes through a lost route until it has reloaded a recovered directory

**Found by** the model that fixed [the unlisted repository](unlisted-repository-accepts-pushes.md).

**Symptom.** A gateway that is cut off from a recovered directory, or is still loading its routes, acknowledges writes to a copy that the directory has lost. They are only in that copy, which `audit` reports as unlisted and no sweep deletes.

**Cause.** A gateway cannot tell a recovery behind a partition from an outage, through which it must serve, and a namespace does not know that its copy is unlisted.

**Fix.** The recovered directory lists the copy again, as `recovered/NAME`, and writes that name to the copy, which then refuses the former one. See [the reconciliation](../reconciliation.md).

**Test.** `LostRouteTest.cutOffGatewayRefusesARepositoryWhoseCreateWasLost`.

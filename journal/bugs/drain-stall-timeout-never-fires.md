# `drain.stallTimeout` never expired if a round took over a second to fail

**Found by** an independent test by a model.

**Symptom.** With the destination cut off from the source, a drain's move stayed COPYING at 0 bytes through round after failed round.

**Cause.** The poll of a running round returns after a second without a failure, and the coordinator took that for progress.

**Fix.** After a failure, only more bytes, a new version of the destination or a round that catches up restarts the timeout.

**Test.** `MoveProcedureTest.pollsOfARunningRoundPostponeTheStallTimeoutOnlyWithProgress`.

**Cost.** None.

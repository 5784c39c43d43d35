# `move diff` and `move resolve` retried for 12 hours

**Found by** a review by a model.

**Symptom.** If the namespace lost its majority during their inspection, the commands did not end.

**Cause.** Their timeout for reading whole replicas also applied to the retries.

**Fix.** They share the coordinator's logic, which waits while a leader works but retries for only 5 s.

The same was suspected of `PeerReads` and `ReconcileService`. By reading, they do not retry, and a peer that sends no keepalive for 2 s fails the call, as `RpcFaultTest` shows for any call.
A member whose syncs hang [isolates itself](hung-follower-stops-all-sweeps.md).

**Test.** `LateDamageTest.diffFailsIfTheSourceStopsDuringItsInspection`.

**Cost.** A coordinator's bulk calls now time out after 12 hours instead of 6.

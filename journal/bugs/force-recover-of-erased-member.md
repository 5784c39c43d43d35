# `force-recover` reported success on an erased member

**Found by** an independent test by a model.

**Symptom.** The command printed that the node "no longer waits for unreachable members", and exited with 0. The node still waited, or still had no vote.

**Cause.** A member ignored the request unless it was RECOVERING. No data was at risk: an erased disk has a new id, which no membership lists as a voter.

**Fix.** A disk that no known membership lists refuses the request, and names `node rebuild-group`.

**Test.** `RecoveryTest.erasedMemberRefusesAForcedRecovery` fails without the fix. It also checks that the group keeps its entries.

**Cost.** None.

**An incomplete fix.** A second independent test by a model showed that the command still succeeded once the leader had added the erased member as a learner.
A learner that replaces its own node's disk now refuses it too; `RecoveryTest.erasedLearnerRefusesAForcedRecovery` fails without that.
A learner on a new node still accepts it, since it may wait for a lost voter while the member that it replaces completes a majority.
It did so even if no majority ran, and then served nothing. It now asks the voters, and refuses unless a majority has passed the recovery barrier
(`RecoveryTest.learnerOnANewNodeIsForcedOnlyIfAMajorityRuns`).

# refused-resolve-hides-kept-replica

**Found by** an independent test by a model.

**Symptom.** `move resolve` committed `Resolve` but was refused, because another program still used the replica. The member kept a later edit. After `node replace` of that member, the next sweep completed the move. The edit stayed on the removed node's disk.

**Cause.** `ReclaimRules.isKeptReplicaAbsent` takes any earlier `Resolve` as the resolution, also one that a later edit made void.

**Fix.** The record of a `Resolve` names each node that had files. A move completes by itself only if all of them are still members, and so confirm the unlink.
Otherwise it stays DIVERGED: `move diff` names the node, `--save` is refused, and `--discard` completes it. No state machine or format changes.

**Test.** `RemovedKeptReplicaTest.moveStaysDivergedIfTheMemberIsReplacedAfterARefusedResolve` fails without the fix. `ReclaimRulesTest` covers the rule.

**Cost.** If a member is replaced after an interrupted `move resolve`, the move needs a `--discard`, even if that member had unlinked its replica.
A member whose disk is erased under the same node id still counts as having unlinked it.

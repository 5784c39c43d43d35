# refused-resolve-hides-kept-replica

**Found by** an independent test by a model.

**Symptom.** `move resolve` committed `Resolve` but was refused, because another program still used the replica. The member kept a later edit. After `node replace` of that member, the next sweep completed the move. The edit stayed on the removed node's disk.

**Cause.** `ReclaimRules.isKeptReplicaAbsent` takes any earlier `Resolve` as the resolution, also one that a later edit made void.

**Open; no fix was tried.** Without that condition, a sweep could no longer complete an interrupted `move resolve`. The alternative is to record kept replicas in the directory.

**Test.** `RemovedKeptReplicaTest.moveStaysDivergedIfTheMemberIsReplacedAfterARefusedResolve` is expected to fail.

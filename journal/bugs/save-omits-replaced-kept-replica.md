# save-omits-replaced-kept-replica

**Found by** an independent test by a model.

**Symptom.** Two members kept edited replicas of an old copy after Reclaim, and the DIVERGED move named both. After one was replaced, `move resolve --save` completed the move without its edit.

**Cause.** The mismatches of such a copy come from the current members' reports. [The earlier fix](removed-member-hides-kept-replica.md) covered only the absence of every kept replica.

**Fix.** `DivergedCopy` adds the nodes that the move's stored failure reason names. `move diff` lists the absent replica, and `--save` saves the others, keeps the old copy and fails.
Parsing the reason needs no new field in the directory, and also covers moves that are already DIVERGED.

**Test.** `RemovedKeptReplicaTest.saveIsRefusedIfOneOfTwoKeptReplicasIsAbsent`.

**Cost.** If an operator deletes or reverts one of several kept replicas by hand, the move needs a `--discard`.

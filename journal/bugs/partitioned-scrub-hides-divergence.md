# A partitioned member repaired a modified old copy

**Found by** an independent test by a model.

**Symptom.** A source follower was cut off during a move. Another program wrote to its old replica, its scrub found that, and after the partition the
replica was repaired and deleted. The move was COMPLETED instead of DIVERGED.

**Cause.** A member dated a fault before `Seal` if it was ready and its own record was not sealed. A cut-off or frozen member stays ready.

**Fix.** Corruption is undated when it is found. A repair first needs a linearizable read from the leader that shows no `Seal` (`SealCheck`);
without one, the fault is a divergence as soon as the member learns of the seal.

One case still rests on the member's record: damage that a restore has read from it. The move that found it would otherwise always diverge
when that member is cut off, since its `Seal` follows at once. If the restore was a later one, or another program writes between the
finding and the repair, the repair saves what it overwrites: a repository's [whole replica](repair-overwrites-foreign-ref.md), or a volume's unexpected chunks in `saved/`.

**Tests.** `ModifiedReplicaTest.modificationThatAPartitionedMemberFindsIsDivergence`, `ReplicaStateTest`,
`CorruptionRepairTest.repairOfAnOldVolumeSavesAWriteThatFollowedItsDamage`.
The last fails if the repair saves no chunks.

**Cost.** A corrupt replica is not repaired while its member reaches no leader. Damage that a read or the scrub finds within about a second
before `Seal` makes the move DIVERGED.

# second-recovery-reverts-closed-flag

**Found by** an independent test by a model.

**Symptom.** After two namespaces were lost in turn, and both recoveries used the same old copy, a deleted repository was served
again. The fix of [recovery-deletes-restored-repository](recovery-deletes-restored-repository.md) caused this; 0.2.0 does not
have it.

**Cause.** A recovery lowers the resource's version, so its commit clears the version of the `closed` hint. The second recovery
compared that 0 with the old copy's version, and the stale flag won. A rebuild between the two losses had the same effect.

**Fix.** The commit of a recovery sets the hint to the flag of the recovered copy, and records that copy's epoch. The hint then counts
as newer than every copy with a lower epoch. A rebuild records the epoch too. A destination that was activated by its `Seal` keeps
the hint's version. After a recovery by 0.2.0, a set hint without a version wins; a resource that was restored before that recovery
comes back as deleted, which is reported, and is not purged.

Keeping the higher version instead was rejected: the hint would then ignore later commands.

**Tests.** `LostNamespaceMoveTest.secondRecoveryFromOneOldCopyKeepsTheClosedFlagOfTheFirst` and
`closedHintWhoseVersionAnOlderReleaseHasClearedStillCounts`. The original case passes.

**Cost.** New fields at feature level 3.

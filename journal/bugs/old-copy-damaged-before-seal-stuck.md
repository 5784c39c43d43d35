# An old copy that no member could repair was neither deleted nor DIVERGED

**Found by** an independent test by a model.

**Symptom.** The same block was found damaged on all source members before `Seal`. The move stayed SWITCHED, the sweep blamed a node that was up, and
`move resolve` refused.

**Cause.** A replica that awaits a repair gives no report, and the repair was retried for ever.

**Fix.** Once a patch has failed and every other member has answered that it is damaged or has no replica, the old copy's repair is abandoned and the
replica is reported as modified. That also covers a lagging replica whose peers were all modified. A member that does not answer decides nothing.

**Test.** `ModifiedReplicaTest.oldCopyThatWasDamagedOnEveryMemberBeforeSealDiverges`.
It fails if the repair is never abandoned: the old copy is not swept.

**Cost.** None.

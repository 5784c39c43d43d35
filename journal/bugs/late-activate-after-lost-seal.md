# An Activate that followed a lost Seal left two current copies

**Found by** an independent test by a model.

**Symptom.** A destination went down between `Seal` and `Activate`, and a recovery of the source lost the `Seal`. When the destination returned, both copies accepted writes, and no sweep reported it.

**Cause.** The source served again once the destination answered STAGING. That answer does not stay true: a gateway or coordinator that had seen the `Seal` still sent `Activate`.

**Fix.** Under its logged hold, the source sends `Discard`, which the destination's log orders with any `Activate`. If the copy was activated, the source is sealed again as before; otherwise the move is aborted.
The hold rejects a coordinator's `Seal`, so the discarded copy is never a committed successor. Every open move is treated so, because two leaders could decide differently by versions.
A coordinator or a held request that meets the discarded copy returns to the source.

**Test.** `LostEntriesTest.activateThatFollowsALostSealIsRejected`, `CopyTransitionsTest.holdRejectsACoordinatorsSeal` and `RouterTest.returnsToASourceThatHasLostItsSealAndDiscardedTheDestination`.

**Cost.** A field of `Seal` at feature level 3. A recovery of a namespace aborts its open outbound moves, which start again from their bulk copy, and any that starts before it serves again. Two tests therefore wait for a client's request before their move; `moveThatImmediatelyFollowsALostAbortEnds` does not.
Below that level the hold is not in the log, so it cannot exclude a `Seal`; the runbook gives the order of steps that reaches the level first.
`LostEntriesTest.activateThatFollowsALostSealBelowFeatureLevel3IsRejected` is expected to fail.

**Closed in 0.4.0.** A running group is never below feature level 3; see [supported-versions.md](../supported-versions.md). The expected failure in `LostEntriesTest` passes unchanged.

# A move that the directory and its source have both lost hides the destination's writes

**Found by** an independent test by a model, as part of [the split repository](two-rebuilt-groups-split-repository.md).

**Symptom.** The resource returns to the source's version from before the move, although the destination's namespace has lost nothing. The later writes are only in the destination's copy, which `audit` reports as unlisted and no sweep deletes.

**Cause.** Only the destination records the move, and neither `LostSealRecovery` nor the sweep acts on an unlisted copy with a higher epoch than the route.

**Fix.** The recovered directory reads every namespace, lists the destination and supersedes the source. See [the reconciliation](../reconciliation.md).

**Test.** `LostRouteTest.destinationOfAMoveThatTwoGroupsLostKeepsItsWrites`.

# A move that the directory and its source have both lost hides the destination's writes

**Found by** an independent test by a model, as part of [the split repository](two-rebuilt-groups-split-repository.md). **Open.**

**Symptom.** The resource returns to the source's version from before the move, although the destination's namespace has lost nothing. The later writes are only in the destination's copy, which `audit` reports as unlisted and no sweep deletes.

**Cause.** Only the destination records the move, and neither `LostSealRecovery` nor the sweep acts on an unlisted copy with a higher epoch than the route.

**Fix.** Not attempted, for lack of time. A recovered source would have to hold its clients until every other namespace has shown that it has no activated successor, and the directory needs a command that lists one.

**Test.** `LostRouteTest.destinationOfAMoveThatTwoGroupsLostKeepsItsWrites`, expected to fail.

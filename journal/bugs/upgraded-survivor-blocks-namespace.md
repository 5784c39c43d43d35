# One silent destination stopped a whole rebuilt namespace below feature level 3

**Found by** an independent test by a model. A regression of [the hold on a rebuilt source](rebuilt-source-serves-beside-destination.md).

**Symptom.** A namespace at level 2 was rebuilt while the destination of one move was down. Every repository answered 503 until the lost members were replaced.

**Cause.** Without `HoldClients`, the survivor held all of its clients. By reading, it also did so at any level while one repeated `Seal` was rejected.

**Fix.** It holds only the affected copies, [in the process](upgraded-survivor-skips-hold.md), and serves the others after its first pass.

**Test.** `LaggingSurvivorTest.survivorBelowFeatureLevel3HoldsOnlyTheSourceAndLogsThatLater`.

**Cost.** One lookup in a map, normally empty, for each request. Not measured.

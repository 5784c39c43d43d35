# rebuild-duplicates-wrongly-indexed-delta

**Found by** a model's review, and reproduced in a test of three stores.

**Symptom.** The [rebuild of a pack](merged-pack-unrepairable.md) failed with `object ID appears twice`, although every object was intact on some member. Nothing was replaced, and the replica stayed damaged.

**Cause.** A damaged index row lists an intact delta under a wrong id. The rebuild recognized it only if it had already written the same delta of the same base.
If two pushes had stored the object as different deltas, it wrote both.

**Fix.** `RebuiltPack` applies each delta to its base and computes the id, so it writes an object once, whatever the indexes say.

**Test.** `PatchTest.rebuildsAPackIfAWronglyIndexedDeltaIsStoredDifferentlyElsewhere`.

**Cost.** A rebuild decodes each delta twice instead of once (not measured).

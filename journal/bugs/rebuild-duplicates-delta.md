# rebuild-duplicates-delta

**Found by** an independent test by a model.

**Symptom.** A pack was damaged on all three members, and one member's index had a wrong bit in the id of a delta. No member was repaired, although some member had each object's entry and row intact.

**Cause.** `EntryCollector` cannot check the id of a delta. It wrote the delta under the wrong id and the right one, and the indexer refused the duplicate. It could also name the wrong id as the base of another delta.

**Fix.** Ids that only one index row lists are tried last. A delta whose base and data are already written is not written again, and its id becomes an alias of the first.

**What remains.** The rebuild still fails, and replaces nothing, if the members store that object as different deltas. That was not tried.

**Test.** `PatchTest.rebuildsAPackIfAnIndexHasAWrongIdForADelta`.

**Cost.** A rebuild reserves 320 bytes for each object instead of 200.

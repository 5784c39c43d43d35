# export-trusts-stale-history

**Found by** an independent test by a model.

**Symptom.** After a move and a `node rebuild-group` of the destination, `repo export` deleted the only copy of a lost tag, and kept no list of the previous refs.

**Cause.** The export still recorded the history of the old copy, because its last run had found no change or was one of 0.2.0. That history was intact, which the update took as proof that nothing was lost.

**Fix.** Only an unchanged history of the current copy is such proof. Otherwise the update keeps the previous refs in a file, as it already did once the old copy was deleted.

**Test.** `RolledBackExportTest.savesTheRefsThatAnUnchangedExportHasReadFromALaterCopy`. The test that a move preserves nothing required the loss, so it now requires exactly one list of refs after a move, and none after a restart.

**Cost.** The first update after a move leaves one list of refs in a bare export, unless refs were only added.

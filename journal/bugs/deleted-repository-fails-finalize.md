# Deleting a migrated repository failed every later import of its batch

**Found by** an independent test by a model, as a lead.

**Symptom.** After `repo delete` of a finalized source's repository, `repo import --finalize` of the batch exited with 1, before and after the purge.

**Cause.** The check of a finalized source for late writes required a live destination.

**Fix.** If the destination is deleted and the source has no write that was not imported, the result is FINALIZED, with a warning. After the purge, [the directory's record](export-prunes-lost-repositories.md) shows the deletion,
or a marker that an earlier run has left in the state directory. Without either the source fails, because its repository may be lost or in another cluster.

**Test.** `SourceIdentityTest.finalizedSourceOfADeletedRepositoryFailsOnlyIfItHasChanged`, which fails without the fix.
`PurgedDestinationTest` covers the purge and a loss.

**Cost.** Two more requests for each finalized source; not measured.

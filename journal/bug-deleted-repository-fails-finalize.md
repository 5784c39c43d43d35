# Deleting a migrated repository failed every later import of its batch

**Found by** an independent test by a model, as a lead.

**Symptom.** After `repo delete` of a finalized source's repository, `repo import --finalize` of the batch exited with 1, before and after the purge.

**Cause.** The check of a finalized source for late writes required a live destination.

**Fix.** If the destination is deleted and the source has no write that was not imported, the result is FINALIZED, with a warning. The state directory records the deletion, so that this holds after the purge.
If no run saw the deletion before the purge, the source still fails, and the message says to leave it out: an unknown id may as well mean a lost repository or the wrong cluster.

**Test.** `SourceIdentityTest.finalizedSourceOfADeletedRepositoryFailsOnlyIfItHasChanged`, which fails without the fix. A purge after such a run was checked with real processes only.
`PurgedDestinationTest`, in which no run precedes the purge, is expected to fail.

**Cost.** Two more requests for each finalized source; not measured.

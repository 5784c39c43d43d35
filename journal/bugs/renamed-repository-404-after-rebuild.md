# A renamed repository answered 404 just after a rebuild of the directory

**Found by** an independent test by a model.

**Symptom.** For under 0.5 s after `directory rebuild`, reads and deletions of a repository's acknowledged new name got 404: 14 to 30 of 300 requests.

**Cause.** Until a gateway's watch sees the new directory, `RouteIndex` merges no lookup. `DirectoryCache` still replaced the lookup's answer with the cached record, whose old name storage refused.

**Fix.** A lookup that is not merged returns the directory's record, with the cached route only if its epoch is higher. The tester's script then saw no 404 in 300 requests.

**Test.** `RouteIndexTest.lookupInAnotherHistoryReturnsTheNewNameAndTheHighestEpoch`.

**Cost.** None.

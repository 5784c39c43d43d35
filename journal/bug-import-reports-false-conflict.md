# import-reports-false-conflict

**Found by** a model's review of [import-overwrites-reverted-ref](bug-import-overwrites-reverted-ref.md), whose fix causes it.

**Symptom.** Once clients have changed hundreds of a repository's refs in mover, an import can report a conflict for a ref that only the source has changed.
From about 1,400, it does so for each, until both sides are equal. No data is lost.

**Cause.** `ClientChangedRefs` keeps the names beyond 64 in a Bloom filter of 1 KiB, because every copy's record is in memory.

**Open; no fix was tried.** A larger filter only raises the threshold. An exact set is unbounded, so it would have to be stored with the replica's refs, and moved and repaired with them.

**Test.** `ClientChangedRefsTest.importOfAnUnchangedRefIsAdmittedAfterClientsHaveChangedManyOthers` is expected to fail.

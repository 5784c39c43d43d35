# import-reports-false-conflict

**Found by** a model's review of [import-overwrites-reverted-ref](import-overwrites-reverted-ref.md), whose fix causes it.

**Symptom.** Once clients have changed hundreds of a repository's refs in mover, an import can report a conflict for a ref that only the source has changed.
From about 1,400, it does so for each, until both sides are equal. No data is lost.

**Cause.** `ClientChangedRefs` keeps the names beyond 64 in a Bloom filter of 1 KiB, because every copy's record is in memory.

**Failed attempt.** With an exact set of hashes in place of the filter, the test below passed. But each push that adds a name logs the whole set, and members keep it in memory. In a unit test, one new name per write
encoded 16 MB of attributes for 2,000 names and 1.6 GB for 20,000. Five million names, which five pushes may change, made a record of 40 MB; the log accepts no command above 32 MiB, so such a push could never commit. It was undone.

**Why no bounded record suffices.** Clients can change and restore any subset of N imported refs, and the import must report exactly that subset, which takes N bits. A larger filter only raises the threshold, and forgetting names
would overwrite reversals again. The set would have to be stored with the replica's refs, and be part of its digest, moves and repairs. That change of the stored format was not tried.

**Test.** `ClientChangedRefsTest.importOfAnUnchangedRefIsAdmittedAfterClientsHaveChangedManyOthers` is expected to fail.

Fixed by [the reflog](../reflog.md#the-importer), which has every changed name.

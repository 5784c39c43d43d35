# import-overwrites-reverted-ref

**Found by** a model's review; it was a documented limit.

**Symptom.** After a push to mover and its reversal, the next change of that ref in the source was mirrored instead of reported as a conflict. `--adopt` undid deletions and rewinds.

**Cause.** The comparison used only values.

**Fix.** Once a repository has an import record, the leader adds the hash of each ref name that a client changes to the copy's attributes, in the entry of that write
(`ClientChangedRefs`). The importer treats those refs as changed, and the leader refuses an import that would replace one, which covers a reversal during the upload.
An empty import removes the refs on which both sides agree again. Members store the field unread, so no guard of the state machine changes.

Names beyond 64 go to a Bloom filter, whose errors are only false conflicts. The first version counted every ref as changed from there on, which would have stopped
the import of a repository with ordinary use on both sides. A count of the writes was rejected, because two pushes to one ref look like a reversal of another. A version for each ref would add the attributes to every push.

**What remains** (adoption-undoes-unrecorded-deletion). Before the first import, or before feature level 3, nothing is recorded. A ref that was deleted then and one that never
existed leave the same state. Recording every repository would not help, because the pushes that filled it would make every ref a conflict.

**Test.** `LiveImportTest.repeatKeepsARefThatWasChangedInMoverAndChangedBack`, `ClientChangedRefsTest` and four cases of `ImportRaceTest`. Its `adoptionUndoesNoDeletionThatPrecedesTheFirstImport` is expected to fail.

**Cost.** Up to 1.5 KiB in the record of an imported repository, and in each log entry that adds a name; one hash for each pushed ref (not measured). With hundreds of refs that clients have changed, a change of the source can be a false conflict, and from about 1,400 each is, until both sides are equal ([import-reports-false-conflict](import-reports-false-conflict.md)).

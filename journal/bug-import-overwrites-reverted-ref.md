# import-overwrites-reverted-ref

**Found by** a model's review; it was a documented limit.

**Symptom.** After a push to mover and its reversal, the next change of that ref in the source was mirrored instead of reported as a conflict. `--adopt` undid deletions and rewinds.

**Cause.** The comparison used only values.

**Fix.** Once a repository has an import record, the leader adds the hash of each ref name that a client changes to the copy's attributes, in the entry of that write
(`ClientChangedRefs`). The importer treats those refs as changed, and the leader refuses an import that would replace one, which covers a reversal during the upload.
An empty import removes the refs on which both sides agree again. Members store the field unread, so no guard of the state machine changes.

A count of the writes was rejected, because two pushes to one ref look like a reversal of another. A version for each ref would add the attributes to every push.

**What remains** (adoption-undoes-unrecorded-deletion). Before the first import, or before feature level 3, nothing is recorded. A ref that was deleted then and one that never
existed leave the same state. Recording every repository would not help, because the pushes that filled it would make every ref a conflict.

**Test.** `LiveImportTest.repeatKeepsARefThatWasChangedInMoverAndChangedBack`, and four cases of `ImportRaceTest`. Its `adoptionUndoesNoDeletionThatPrecedesTheFirstImport` is expected to fail.

**Cost.** Up to 512 bytes in the record of an imported repository, and in up to 65 of its log entries; one hash for each pushed ref (not measured). After clients have changed over 64 refs, every change of the source is a conflict until both sides are equal.

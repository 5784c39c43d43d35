# adoption-undoes-unrecorded-deletion

**Found by** a model's review. It is what remains of [import-overwrites-reverted-ref](import-overwrites-reverted-ref.md).

**Symptom.** `repo import --adopt` restores the source's value of a ref that a client deleted or rewound in mover before the first import, or before feature level 3.

**Cause.** Until then, mover does not record which refs its clients change.

**Why no fix is possible.** Push `trunk` and `left` at one commit and delete `left`, or do the same with `right` instead of `left`. Both leave the same refs, objects and version, and mover keeps no reflog.
Adoption must create `left` in the second case, so it also does in the first. An unreachable object would show only some deletions, and an interrupted import leaves such objects too.
A new record cannot cover the writes that 0.1.0 and 0.2.0 have already accepted.

**Test.** `ImportRaceTest.adoptionUndoesNoDeletionThatPrecedesTheFirstImport` is expected to fail.

Fixed by [the reflog](../reflog.md#the-importer), in which `--adopt` looks for deletions and rewinds. History before the reflog remains a limit.

# move-starts-from-lost-namespace

**Found by** a review of the code by a model.

**Symptom.** `move start` was accepted for a resource in a lost namespace. The move could never read its source, and after the
declaration it was an open move that kept the resource's recovery from beginning.

**Cause.** `BeginMove` checked only the destination's condition.

**Fix.** It is refused with the namespace's condition and the command to run. A drain's move is refused only after the declaration,
because the disks of a namespace that is merely LOST may return.

**Test.** `RemovalTransitionsTest.noMoveBeginsOutOfANamespaceThatIsDeclaredLost`.

**Cost.** A guard at feature level 3.

# A lost Abort pinned a copy for ever

**Found by** an independent test by a model.

**Symptom.** After `node rebuild-group` from a survivor that lacked a move's `Abort`, every later move of that resource stayed at `Pin`.

**Cause.** The directory had finished the move, so no coordinator sent the `Abort` again.

**Fix.** The leader of a recovered group aborts a pin whose epoch the directory has allocated, and whose move is neither open nor committed.

**Test.** `LostEntriesTest.pinOfAMoveWhoseAbortWasLostIsReleased`.

**Cost.** None.

# A cutover undid an attach that followed a recovery

**Found by** an independent test by a model.

**Symptom.** A source lost an entry that its move's destination had copied. A new attach got that entry's version; after the cutover it was refused, and the fenced attachment wrote again.

**Cause.** The source reuses the versions of lost entries, and `Seal` compares only the version and a digest that covers no attribute.

**Fix.** Before a recovered source serves, it reads the destination anyway. It now aborts the move if the destination's version is above its own. Discarding the destination instead was rejected, because that could follow a concurrent `Seal`.

**Test.** `LostEntriesTest.moveAbortsIfItsDestinationHasALostEntry`.

**Cost.** Such a move starts again from its bulk copy.

# A cutover undid an attach that followed a recovery

**Found by** an independent test by a model.

**Symptom.** A source lost an entry that its move's destination had copied. A new attach got that entry's version; after the cutover it was refused, and the fenced attachment wrote again.

**Cause.** The source reuses the versions of lost entries, and `Seal` compares only the version and a digest that covers no attribute.

**Fix.** A recovered source [discards the destination of each open move](late-activate-after-lost-seal.md) before it serves. A first fix only aborted a move whose destination was ahead, which a late `Activate` could overtake.

**Test.** `LostEntriesTest.moveAbortsIfItsDestinationHasALostEntry`.

**Cost.** Such a move starts again from its bulk copy.

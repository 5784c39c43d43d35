# recovery-event-states-wrong-time

**Found by** a review of the code by a model.

**Symptom.** For a copy from before a directory rebuild, the event `resource.recover` said "as of" a time that could follow the copy's
`Seal`, so it understated the lost writes.

**Cause.** A rebuild restores a move without its start. [The report](recovery-reports-wrong-copied-time.md) already left out that
time, but the event did not.

**Fix.** Both use one test, and the event says "as of an unknown time".

**Test.** `RemovalTransitionsTest.recoveryEventStatesNoTimeThatARebuildHasSet`.

**Cost.** None.

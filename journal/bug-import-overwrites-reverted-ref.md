# An import overwrites a ref that was changed in mover and changed back (open)

**Found by.** It was a documented limit; a model's review listed it as a bug.

**How it showed.** After a push to mover and its reversal, the next change of that ref in the source is mirrored instead of reported as a conflict.

**Cause.** The comparison uses values.

**Fix.** None. The importer cannot learn which refs were written, so a fix needs storage to record for each ref whether an import wrote it last, which changes the replicated state. That was not attempted.

**Test.** `LiveImportTest.repeatKeepsARefThatWasChangedInMoverAndChangedBack`, which is expected to fail.

**Cost.** None.

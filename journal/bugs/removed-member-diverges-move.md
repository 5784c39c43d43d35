# The removal of a member during a sweep made a move DIVERGED

**Found by** an independent test by a model.

**Symptom.** A member of the source failed, and was removed while the leader handled `Reclaim`. The move of an unmodified resource became DIVERGED, with "Connection refused" as the difference.

**Cause.** The entry needed an answer only from the members at its proposal, but every earlier report counted, and an unanswered one counts as a mismatch.

**Fix.** The entry also needs an answer from each node that was asked. It is then rejected, and the next sweep repeats it.

**Test.** `CopyTransitionsTest.silenceOfAMemberThatWasRemovedSinceIsNoDivergence`.

**Cost.** None.

# A rename during a cutover reserved a name that no copy recorded

**Found by** a review by a model of [the reservation of old copies' names](rename-frees-name-of-old-copy.md), as a lead.

**Symptom.** A repository was renamed from A to B between a move's `Seal` and its commit, and later to C. A create of B was refused until the sweep had deleted the old copy, which recorded A.

**Cause.** A repeated rename write can reach both copies, so the directory reserved both names for the sealed one.

**Fix.** The gateway reads the name that such a copy records, and `CommitRename` carries it. Both names are still reserved if the source does not answer within 1 s, since either may be recorded.

**Test.** `RenameFaultTest.sourceThatIsSealedDuringARenameReservesOnlyTheNameThatItRecords`, which failed before the fix.

**Cost.** One more read for a rename that meets a cutover. One field, which counts at feature level 3.

# A former sole voter refused to start with a damaged log

**Found by** an independent test by a model.

**Symptom.** A group grew from one member to three. After a bit flipped in an earlier entry of the founder's newest segment, it exited with
`committed entry 7 is unreadable` instead of catching up.

**Cause.** The check for a sole voter read the membership from the readable part of the log, although the discarded records showed the growth.

**Fix.** If the last discarded membership has three voters, the member takes a new disk id and rejoins as a learner with its data. Merely skipping the
check would have let it elect itself from its old membership.

**Test.** `LogStoreTest.formerSoleVoterWithADamagedLogTakesANewDiskId`.

**Cost.** None.

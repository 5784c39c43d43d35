# Damage on the leader made every state transfer fail

**Found by.** An independent test by a model.

**Symptom.** With one flipped bit in the leader's `tombstones`, an erased follower never rejoined, although the third member was intact.

**Cause.** The follower always asked the leader for its checkpoint.

**Fix.** After each failure it asks the next voter. Every checkpoint holds only committed entries, so any that reaches the required index will do. The damaged file itself is not repaired.

**Test.** `RecoveryTest.stateComesFromAnotherVoterIfTheLeaderCannotSupplyIt`.

**Cost.** If the other voter is down, every second attempt is wasted.

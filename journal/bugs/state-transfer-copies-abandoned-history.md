# state-transfer-copies-abandoned-history

**Found by** an independent test by a model.

**Symptom.** After `node rebuild-group`, a new member whose first state transfer had failed copied the state of a given-up
member. Once it led, an acknowledged push was gone. The fix of
[damaged-tombstones-block-transfer](damaged-tombstones-block-transfer.md) had caused this; no release had it.

**Cause.** The other sources of a transfer came from the membership at the base of the log, which still lists former voters, and
a checkpoint names no group.

**Fix.** A source other than the leader must first report that it is a ready voter with the same group id. That also works with
members of earlier releases.

**Test.** `RecoveryTest.stateNeverComesFromAVoterThatHasNotConfirmedItsGroup` fails without the fix. It shows that the
confirmation is required; only the original case, which passes, has a given-up member.

**Cost.** One status call before such a transfer.

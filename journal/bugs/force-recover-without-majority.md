# `force-recover` was recommended where it could not help

**Found by** an independent test by a model, as a lead; reproduced with separate processes.

**Symptom.** Two members start with erased disks, and the survivor lacks a witnessed entry. Its log recommended `node force-recover`, which exited with 0. The group never had a leader.

**Cause.** An erased disk is no voter, and forcing only ends the wait: one voter of three still cannot be elected.

**Fix.** If the replies show that a majority of the voters' nodes have other disks, the refusal recommends `node rebuild-group`, and `force-recover` fails with that message.
The erased members have adopted the old group by then, so the message also says to erase them again; without that, the rebuilt group was not complete after 40 s.

**Test.** `RollbackCheckTest.survivorOfTwoErasedMembersRefusesAForcedRecoveryAndCanBeRebuilt` fails without the fix.

**Cost.** None.

# Rolled-back members ignored a voter that they had forgotten

**Found by** an independent review by a model, as a suspicion that two rolled-back members can outvote an intact one.

**Symptom.** With an unchanged membership they cannot: both wait for the third member's answer, and support no log behind its own.
But if the images preceded that member's addition and no witness answered, they elected a leader after 30 s, and served without the later writes.

**Cause.** The [barrier](../recovery-barrier.md) asked only the voters that the rolled-back logs name.

**Fix.** It also asks every node that has contacted the member. A reply counts if that node votes in a newer committed membership and its log is ahead of all others.
A member whose own log makes it the only voter would elect itself without a message, so it takes a new disk id and joins as a learner, like an erased one.
A group of two then needs `node rebuild-group` on the intact member.

**What remains.** A forgotten voter that is down or cut off until the others have started is not found. That is [rolled-back-disks-serve-older-data](rolled-back-disks-serve-older-data.md).

**Tests.** In `RollbackCheckTest`, `membersRolledBackToASmallerGroupFollowTheAddedOne` and `memberRolledBackToAGroupOfOneDoesNotElectItself` show it; in both cases a leader lacked writes without the fix.
The cases with an unchanged membership and with a replacement passed without it too, in one run. They use a stub witness; none was run with separate processes.

**Cost.** A starting member probes each node that has contacted it and is not a voter. If that node has frozen since, each round of the barrier takes 3 s.

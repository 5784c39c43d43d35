# Rolled-back members ignored a voter that had reached only one of them

**Found by** one failure of `RollbackCheckTest.membersRolledBackToBeforeAReplacementFollowTheNewMember` on a loaded machine. The cause was inferred from the code, and then reproduced with a cut link.

**Symptom.** Three disks were rolled back to before a replacement, and no witness answered. The new member contacted one of them in time. The other two elected a leader without its entries.

**Cause.** The member that was contacted passed the recovery barrier. The others saw a running voter, and so waited only 1.5 s instead of 30 s.

**Fix.** Probe responses name the voters that their sender has discovered. The receiver probes them itself.

**Test.** `RollbackCheckTest.memberThatTheAddedOneCannotReachLearnsOfItFromAnother`.

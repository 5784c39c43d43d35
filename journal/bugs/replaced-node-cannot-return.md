# A replaced node was not refused clearly as a new member

**Found by** an independent test by a model, as a lead from reading.

**Symptom.** `node replace` with a node that had been replaced and still ran with its disk was retried until its timeout, and then failed with an internal message. By reading, a node that was no initial member is added and then removed again.

**Cause.** The node's successor still names that disk as the one to replace, and MicroRaft never accepts an initial member again.

**Fix.** The leader refuses such a node at once, and says to restart it with an empty data directory.

**Test.** `MembershipTest.replacedNodeIsRefusedAsANewMemberUntilItHasANewDiskId`.

**Cost.** None.

# `node replace` succeeded for a misspelled old id

**Found by.** A review of the code by a model.

**Symptom.** If `--new-id` named a member, any unknown old id was answered with 200.

**Cause.** A repeated replacement was recognized only by the absence of the old node.

**Fix.** A member records the id of the node that it replaced, and a repeat must name that one. For a member that an older version added as a replacement, any absent id still counts.

**Test.** `MembershipTest.finishedReplacementIsRepeatedOnlyForItsOwnOldNode`.

**Cost.** One field in membership entries, which older versions ignore.

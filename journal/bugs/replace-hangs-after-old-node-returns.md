# `node replace` never ended if the old node returned empty

**Found by.** An independent test by a model.

**Symptom.** The old node rejoined, the new one was dropped without notice, and the command waited for its 12 hours.

**Cause.** A join removed every learner for the same disk, including the operator's. The command polled only the new node, which is not told of a removal.

**Fix.** The leader refuses the join of a node that is being replaced. A waiting `node replace` or `node add` also asks the leader, and fails once that has
omitted the new node for 10 s, as it does after `node remove NEW_ID`.

**Test.** `MembershipTest.erasedNodeDoesNotCancelItsReplacement`.

**Cost.** One more status call per poll.

# A disk that returned left a stale learner

**Found by** an independent test by a model.

**Symptom.** A member started once with an empty data directory, and then with its real disk. All three were listed as ready, but with another member down, large pushes and inbound moves failed.

**Cause.** The empty disk stayed in the membership as a learner, and a node with a learner does not count as a voter for payloads, copies and free space.

**Fix.** The leader removes a learner once its address answers READY from the disk that the learner was to replace.

**Test.** `MembershipTest.learnerIsRemovedIfTheDiskThatItWasToReplaceReturns`.

**Cost.** One more status call in each poll while an erased member catches up.

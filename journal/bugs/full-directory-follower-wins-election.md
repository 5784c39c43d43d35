# full-directory-follower-wins-election

**Found by** an independent test by a model.

**Symptom.** A directory follower with a full disk won an election and kept leading, so every create failed. The fix of
[full-disk-halts-directory](full-disk-halts-directory.md) had caused this; no release had it.

**Cause.** The handover tested a status that is true only once a leader has applied its log, which this one could not.

**Fix.** A member that waits for space always attempts the handover, and Raft refuses it on a follower.

**Test.** `DirectoryNodeTest.memberThatWasFullBeforeItsElectionHandsOver` fails without the fix. The original case passes.

**Cost.** None.

# second-recovery-reverts-closed-flag

**Found by** an independent test by a model.

**Symptom.** After two namespaces were lost in turn, and both recoveries used the same old copy, a deleted repository was served
again. The fix of [recovery-deletes-restored-repository](bug-recovery-deletes-restored-repository.md) caused this; 0.2.0 does not
have it.

**Cause.** `MoveTransitions.switchRoute` clears the version of the hint at the first recovery, so the stale flag of the old copy
wins at the second.

**Fix.** None yet. The earlier fix stays, because its bug lost data.

**Test.** Its script in `fault-tests/src/test/known-issues` is expected to fail.

**Cost.** None.

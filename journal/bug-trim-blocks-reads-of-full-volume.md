# trim-blocks-reads-of-full-volume

**Found by** an independent test by a model.

**Symptom.** With 6 MiB free on every member, one trim left a read of another range unanswered. The fix of
[full-namespace-refuses-reader](bug-full-namespace-refuses-reader.md) probably caused this.

**Cause.** By reading: the leader accepts the trim, but its replica cannot apply it.

**Fix.** None yet. Refusing trims while the disk of the leader is not writable is untried.

**Test.** Its script in `fault-tests/src/test/known-issues` is expected to fail.

**Cost.** None.

# exhausted-inodes-halt-directory

**Found by** an independent test by a model.

**Symptom.** A directory member halted at its next checkpoint when another program had used up the file system's inodes.

**Cause.** The check that [makes a flush wait for space](full-disk-halts-directory.md) compared only bytes.

**Fix.** It also needs 32 free inodes.

**Test.** `RocksDatabaseTest`. The original case passes.

**Cost.** None.

# `DirectoryRebuildTest` assumed that no election happens

**Found by.** A review of the code by a model.

**Symptom.** Not seen to fail. An election between setting the failpoint and the rebuild would let the rebuild succeed.

**Cause.** The failpoint was set only on the leader of that moment. One gauge was read once, without waiting.

**Fix.** The failpoint is set on every member, and only the leader that commits reaches it. The gauge is awaited. The assertions are the same.

**Test.** The test itself.

**Cost.** None.

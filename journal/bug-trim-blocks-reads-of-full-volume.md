# trim-blocks-reads-of-full-volume

**Found by** an independent test by a model.

**Symptom.** With 6 MiB free on every member, one trim left a read of another range unanswered. The fix of
[full-namespace-refuses-reader](bug-full-namespace-refuses-reader.md) had caused this.

**Cause.** A read needs the replica at the log's version, and a replica applied no change while its disk was almost full. The leader
accepted a trim all the same. An attach or a new session had the same effect, although its change has no content.

**Fix.** The leader refuses a trim while its own replica may not write. A change without content modifies only memory, and is applied at any level of space.

**Test.** `DiskSpaceLimitTest.volumeStaysReadableAfterATrimAndAConnectionThatNoMemberCanStore`. The original case passes.

**Cost.** Below a quarter of the critical level (64 MiB by default) on the leader, a trim fails with `ENOSPC`.

**What remains; no fix was tried.** If another program fills the disk between a write's commit and its application, that volume's reads wait for space.
A fix would overlay the pending changes on each read. `FullDiskReadTest.replicaServesTheWriteWhileTheDiskIsFull` is expected to fail.

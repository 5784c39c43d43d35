# trim-blocks-reads-of-full-volume

**Found by** an independent test by a model.

**Symptom.** With 6 MiB free on every member, one trim left a read of another range unanswered. The fix of
[full-namespace-refuses-reader](full-namespace-refuses-reader.md) had caused this.

**Cause.** A read needs the replica at the log's version, and a replica applied no change while its disk was almost full. The leader
accepted a trim all the same. An attach or a new session had the same effect, although its change has no content.

**Fix.** The leader refuses a trim while its own replica may not write. A change without content modifies only memory, and is applied at any level of space.

**Test.** `DiskSpaceLimitTest.volumeStaysReadableAfterATrimAndAConnectionThatNoMemberCanStore`. The original case passes.

**Cost.** Below a quarter of the critical level (64 MiB by default) on the leader, a trim fails with `ENOSPC`.

**Second case.** If another program filled the disks between a write's commit and its application, that volume's reads waited too.
A change holds the whole new content of its chunks, so a read now overlays the unapplied changes on the stored data and extents (`ChangeOverlay`).
It is repeated if the replica passes their last version meanwhile. Each such read parses all unapplied changes; not measured.
The tests are `DiskSpaceLimitTest.volumeServesACommittedWriteThatNoMemberCanApply`, `FullDiskReadTest` and `ChangeOverlayTest`.

**What remained.** The overlay needed intact files and every later change in memory. Reads still waited for space in three cases:

| Case | Obstacle |
|---|---|
| The member crashed while it wrote the volume, and has served no request for it since | Its files can be torn until redo has written them |
| A write to the files failed with `ENOSPC` | The same |
| The unapplied changes exceed 64 MiB or their memory pool | The oldest are dropped |

**Failed attempt.** With the overlay also used before redo, the read failed as corruption, because the stored sums were ahead of the flushed digest.
That would mark an intact replica as damaged. 

**Third fix.** [Write-back](../volume-write-back.md) applies every change in memory, with its hashes and sums, and keeps it there after `ENOSPC`. That replaced the overlay and its test, and closed the first two cases
(`WriteBackTest.replicaIsRedoneAndReadOnAFullDiskAfterACrash`, `fullDiskFailsAFlushOnlyUntilSpaceReturns`). The third remains, at a quarter of the heap: `committedWriteIsReadWhileAFullDiskKeepsThePoolOverItsLimit` is expected to fail.

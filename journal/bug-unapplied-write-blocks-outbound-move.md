# unapplied-write-blocks-outbound-move

**Found by** an independent test by a model.

**Symptom.** Another program left 6 MiB free on every member between the commit of a write and its application. The volume was readable, but its move stayed COPYING.

**Cause.** A snapshot needs the replica at the log's version, and no replica applied content below the last level of disk space.
Only reads have the overlay of [trim-blocks-reads-of-full-volume](bug-trim-blocks-reads-of-full-volume.md).

**Fix.** A pinned or old copy of a volume applies its committed writes below that level if four times their total size and 1 MiB are free.
It applies none unless all fit, because a write that fails with `ENOSPC` would stop its reads.

**Tests.** `FullDiskReadTest.onlyAPinnedVolumeAppliesTheWriteBelowTheLastLevel` and `oldCopyAppliesTheWriteBelowTheLastLevel` fail without the fix.
In the original case the move is SWITCHED.

**Cost.** Those writes use space that is otherwise kept for the log.

**What remains.** With less space, or if some of the writes have left memory, the move still waits, and its detail does not give the reason.
`FullDiskReadTest.pinnedVolumeHasAHandleForItsSnapshotWithoutFreeSpace` is expected to fail.
A snapshot at the applied version, with the other changes sent as the remainder, was not tried.

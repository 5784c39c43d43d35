# unapplied-write-blocks-outbound-move

**Found by** an independent test by a model.

**Symptom.** Another program left 6 MiB free on every member between the commit of a write and its application. The volume was readable, but its move stayed COPYING.

**Cause.** A snapshot needs the replica at the log's version, and no replica applied content below the last level of disk space.
Only reads have the overlay of [trim-blocks-reads-of-full-volume](trim-blocks-reads-of-full-volume.md).

**Fix.** A pinned or old copy of a volume applies its committed writes below that level if four times their total size and 1 MiB are free.
It applies none unless all fit, because a write that fails with `ENOSPC` would stop its reads.

**Tests.** `FullDiskReadTest.onlyAPinnedVolumeAppliesTheWriteBelowTheLastLevel` and `oldCopyAppliesTheWriteBelowTheLastLevel` fail without the fix.
In the original case the move is SWITCHED.

**Cost.** Those writes use space that is otherwise kept for the log.

**Second fix.** With less space the move still waited. Since [write-back](../volume-write-back.md), a change is applied in memory at any level of space, so the first fix and the first of its tests are gone.
`FullDiskReadTest.pinnedVolumeHasAHandleForItsSnapshotWithoutFreeSpace` passes.

**Attempt, not kept.** A prototype took the snapshot at the applied version and sent the unapplied changes as the remainder. It ran with one write of 64 KiB, and 900 KiB free on every member.
The copy finished, but `Seal` was refused, because it needs the digest of the source's replica. With that digest taken from the last change instead, the move was SWITCHED and the write was read back (one run).
The old copy was not deleted within 2 minutes, so no space was freed: the sweep verifies it at the sealed version, which it cannot reach.
The prototype also sealed a version that no source replica had applied, and still needed every change in memory.

# A restarted member trusted the page cache after a failed fsync

**Found by** an independent test by a model.

**Symptom.** A thin pool below three members was full for a second, so the fsync of `mover-state` failed and each member halted. After the
restart they served the push and truncated the log. After the next reboot the record was zeros on every disk, and the repository answered 503.

**Cause.** Linux reports a failed writeback once, and keeps its pages as clean. The restarted process read the unwritten record from the
cache and counted it as flushed.

**Fix.** Every state record is now followed by a mark, which is written only after its fsync has succeeded. An open that finds a last record without one
copies the file to a new inode and syncs it before it uses the record. The tombstones beyond the checkpoint are written again at each start. The log's
segments, the small packs of a resumed restore and the image of a volume whose restore is resumed are read from the device. Ref files and volume chunks
need nothing, because redo writes them again. Maintenance deletes no unlisted pack while a listed one is missing.

Linux also forgets a failed writeback when it evicts the inode. A received payload and the ref updates of a large push are now synced through a descriptor
that stays open, and a pushed pack is checked against its trailer after its fsync. The small files of a restore are still synced through new
descriptors or by `syncfs`; the sweep reads them from the device before it deletes an old copy.

**Failed attempt.** Dropping the state file's cached pages before each open passed its unit test and failed both reproductions. In one, the device
answered `EIO` for the unwritten blocks, so the only readable copy of the record had been discarded. In the other the record was still trusted; the cause was not established.

**Tests.** `PageCacheRecoveryTest`, for the state file, a held pack and an unlisted pack. The other places have no test of their own.
The state file's case fails without the rewrite, and the unlisted pack's without the check of the listed packs.

**Cost.** An unsynced write of 8 bytes after a merge or a restore. Two fsyncs and a free block at the first open after a crash, or of a replica whose last
record an earlier release left unmarked. A cold read of the log and the tombstones at each start, and one more fsync for 256 KiB of ref updates or more.
Not measured. Earlier releases read the marks.

# A restarted member trusted the page cache after a failed fsync

**Found by** an independent test by a model.

**Symptom.** A thin pool below three members was full for a second, so the fsync of `mover-state` failed and each member halted. After the
restart they served the push and truncated the log. After the next reboot the record was zeros on every disk, and the repository answered 503.

**Cause.** Linux reports a failed writeback once, and keeps its pages as clean. The restarted process read the unwritten record from the
cache and counted it as flushed.

**Fix.** Whatever takes an existing file as durable first drops its cached pages: the state file of a repository, the tombstones, the log's
segments, the small packs of a resumed restore, and the image of a volume whose restore is resumed. Ref files and volume chunks need nothing,
because redo writes them again. Rewriting the file instead would have cost an fsync at each open.

Linux also forgets a failed writeback when it evicts the inode. A received payload and the ref updates of a large push are now synced through a descriptor
that stays open, and a pushed pack is checked against its trailer after its fsync. The small files of a restore are still synced through new
descriptors or by `syncfs`; the sweep reads them from the device before it deletes an old copy.

**Tests.** `PageCacheRecoveryTest` counts the reads of the device for the state file and for a held pack. The other places have no test of their own.

**Cost.** One read of the device for each open of a repository, a cold read of the log and the tombstones at each start, and one more fsync for
256 KiB of ref updates or more. Not measured.

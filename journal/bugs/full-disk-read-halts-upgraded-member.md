# On a full disk, a read of an upgraded repository halted the member

**Found by** an independent test by a model, as a regression of [another fix](failed-fsync-trusted-after-restart.md) before any release.

**Symptom.** With full disks, a clone of a repository that 0.2.0 had written halted each leader in turn.

**Cause.** An open copied a state file whose last record had no mark, which needs a free block. Earlier releases left most idle replicas without a mark.

**Fix.** If the copy fails, the open writes the same bytes in place and syncs them, and leaves the copy and the mark to a later open.
Deferring all of it was not safe, since the log is truncated once a replica is open.

**Test.** `PageCacheRecoveryTest.recordWithoutAMarkIsOpenedOnAFullDisk`.

**Cost.** One fsync for each such open while the disk is full. A copy-on-write file system needs space even for this; that case was not run.

# A disk that filled during a flush halted its node

**Found by** the fixes of [full-disk-halts-directory](full-disk-halts-directory.md) and [full-disk-halts-member](full-disk-halts-member.md), which left it open. An independent
test by a model saw three full directory members change their leader 108 times in 25 s.

**Symptom.** If another program filled the disk between the check of its space and a flush, a directory member or a storage node halted.

**Cause.** RocksDB refuses writes after ENOSPC, and every failure of a replica's flush counted as a failed fsync. A full directory leader handed over to a random member.

**Fix.** The directory keeps the batches since its last checkpoint. After ENOSPC it waits for space, reopens the database and applies them again.
A replica whose flush fails with ENOSPC becomes INCOMPLETE, which is no evidence of a divergence, and is redone from the log or copied from a peer. A failed fsync still halts.
A full leader hands over only to a member that reports enough space.

**Tests.** `DiskFillsDuringFlushTest` fills a real file system at that point. `DirectoryNodeTest.leaderDoesNotHandOverToAFullMember`. No test fills the disk during a compaction,
whose error RocksDB reports through the same calls.

**Cost.** The heap holds the directory's commands until the next checkpoint, within the budget for unflushed changes. Reads of that member wait during the reopening; not measured.

# checkpoint-consumes-reserve

**Found by** an independent test by a model.

**Symptom.** Thousands of small first pushes were acknowledged while they were only in the log. The next checkpoint used up the reserve on every member and waited.
After a restart, 46 of 100 repositories were unreadable and a drain moved nothing. Without a restart, sweeps freed nothing.

**Cause.** Admission looked only at the measured space, but a new replica takes ten times as much as its log entry. Below the last level of space, redo refused to create
a repository or apply a push, although both happen in memory. An inspection waited for space to flush, holding the replica's lock and the sweep's whole batch.

**Fix.** `FlushReservation` counts each repository's pending flush as used bytes and inodes, and a checkpoint starts once that takes half of the space above the reserve.
The size is an estimate, and another program can fill the disk, so the rest no longer depends on it: a repository is redone and read at any level of space,
an inspection that would need a flush fails at once, and a checkpoint waits without a lock. Each deletion then frees space for the next old copy's flush.

**Tests.** `FlushReservationTest` and `DiskSpaceLimitTest.unflushedRepositoriesAreReadAndMovedAfterARestartOnFullDisks`. In the original case, pushes are now refused with the reserve intact.
With the disks filled to 4 MiB by another program before the restart, all 1,200 repositories were read and drained, and successive sweeps deleted 463, 234 and 366 of them; before the fix, 63 of 100 reads failed.
`DiskFailureTest` had expected such a read to be refused, and now expects its content. With no free block at all, a member's start still waits for space, because its log needs a new segment.

**Cost.** Near the reserve, checkpoints are more frequent and a push can wait for one; not measured. A push that has a payload is redone only with 1 MiB free, for the directories of its links.
An old copy that was never flushed is deleted only once there is space to flush it.

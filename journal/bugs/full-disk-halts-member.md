# A disk without a free block halted its member

**Found by** an independent test by a model.

**Symptom.** When another program filled a member's disk, the next entry without content, vote or compaction halted it, and it stayed stopped after
the space had returned.

**Cause.** Only entries with content were withheld, and every failure of the log was fatal. ENOSPC from a write, unlike one from an fsync, leaves
nothing unknown.

**Fix.** `FullDisk` repeats a write that fails with ENOSPC or EDQUOT. The log's block writes, its new segment files and the checkpoint file use it, so
that to Raft the disk is only slow. A failed fsync still halts.

**Failed attempt.** Waiting alone was not enough: a leader whose Raft thread waits never learns that it is deposed, and kept its gateways. Such a
member now fails its proposals, and asks its peers before it serves a request.

**Tests.** `DiskSpaceLimitTest.memberWhoseLogCannotGrowWaitsForSpace` and `writesReachTheSuccessorOfALeaderWhoseLogCannotGrow`.
`memberWhoseLogCannotGrowWaitsForSpace` fails without the retry: the member halts.

**Cost.** A waiting member neither votes nor acknowledges, and its shutdown ends at the timeout. A disk that fills during a flush was [fixed later](disk-fills-during-flush.md).

# A follower with a hung disk stopped every sweep

**Found by.** An independent test by a model.

**Symptom.** No sweep of the cluster finished while the block device of one follower did not answer.

**Cause.** An inspection waits for hours as long as the member sends keepalives, and later sweeps waited behind it.

**Fix.** The member [isolates itself](hung-leader-disk-not-replaced.md) once a sync has hung for four times `log.leaderTimeout`, so its calls fail as those of a dead member do.

A device on which only reads hang was still not detected. The probe now also reads its block with direct I/O, which finds a hang of the whole device, and waits for the
`PendingReads` of packs and volumes, which finds a hang of single blocks. A member with such a read can still vote, so the isolation ends if the others stop being a healthy majority.

That left a hang that is confined to a directory, an inode or a small file, which dozens of library calls read. A timeout on a whole inspection cannot cover it, because an inspection rightly takes hours.
`DiskTasks` now runs each inspection, deletion and listing on another thread, and the caller gives up after 15 s without progress. A returned read of a pack or volume is progress, and so is a wait for the scheduler
or for memory, for up to 10 minutes. The member then gives no report for that copy, and refuses it at once until the call returns. A task that does return was only slow, so the timeout doubles for an hour.

Judging the thread by its state and CPU time would have needed no hooks. It was not built, because a thread that waits for a lock of the hung one looks like one that waits for its turn.

**What remains.** Only the sweep's work has this deadline. A move or a client's request that hangs on such a file relies on its own timeouts; that was not tested.

**Test.** `MemberRecoveryTest.leaderWhoseDiskHangsRefusesCallsUntilTheDiskResponds` covers a hung sync, which was also checked with the original script on a suspended block device.
`HungReadTest` and `DiskTasksTest` cover the deadline. `HungDataReadTest` covers a sweep, a move and the end of the isolation. The probe's own read was checked by delaying it with `strace`.

**Cost.** One read of 4 KiB in each probe, and one entry in a concurrent set during each read; not measured. One read that takes 8 s ends the calls that its member is serving.

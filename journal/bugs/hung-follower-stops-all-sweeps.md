# A follower with a hung disk stopped every sweep

**Found by.** An independent test by a model.

**Symptom.** No sweep of the cluster finished while the block device of one follower did not answer.

**Cause.** An inspection waits for hours as long as the member sends keepalives, and later sweeps waited behind it.

**Fix.** The member [isolates itself](hung-leader-disk-not-replaced.md) once a sync has hung for four times `log.leaderTimeout`, so its calls fail as those of a dead member do.

A device on which only reads hang was still not detected. The probe now also reads its block with direct I/O, which finds a hang of the whole device, and waits for the
`PendingReads` of packs and volumes, which finds a hang of single blocks. A member with such a read can still vote, so the isolation ends if the others stop being a healthy majority.

**What remains.** The fix does not cover a hang that is confined to a directory, an inode, or a small file such as a state file or refs. Those are read through dozens of library calls.
A timeout on the whole inspection cannot replace that, because an inspection rightly takes hours, or waits for the scheduler. `HungReadTest` blocks an inspection outside a tracked read, and is still expected to fail.

**Test.** `MemberRecoveryTest.leaderWhoseDiskHangsRefusesCallsUntilTheDiskResponds` covers a hung sync, which was also checked with the original script on a suspended block device.
`HungDataReadTest` covers a sweep, a move and the end of the isolation. The probe's own read was checked by delaying it with `strace`.

**Cost.** One read of 4 KiB in each probe, and one entry in a concurrent set during each read; not measured. One read that takes 8 s ends the calls that its member is serving.

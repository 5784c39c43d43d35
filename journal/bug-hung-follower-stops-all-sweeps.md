# A follower with a hung disk stopped every sweep

**Found by.** An independent test by a model.

**Symptom.** No sweep of the cluster finished while the block device of one follower did not answer.

**Cause.** An inspection waits for hours as long as the member sends keepalives, and later sweeps waited behind it.

**Fix.** The member [isolates itself](bug-hung-leader-disk-not-replaced.md) once a sync has hung for four times `log.leaderTimeout`, so its calls fail as those of a dead member do.

**What remains; no fix was tried.** A device on which only reads hang, while syncs return, is not detected. A read in the probe would find only a hang of the whole device;
an inspection or a sender would have to report its progress instead of keepalives. `HungReadTest` is expected to fail. It covers a sweep, not a move.

**Test.** `MemberRecoveryTest.leaderWhoseDiskHangsRefusesCallsUntilTheDiskResponds` covers the mechanism. This case was checked with its original script, on a suspended block device.

**Cost.** That of the probe.

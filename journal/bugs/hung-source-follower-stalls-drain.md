# A source follower with a hung disk stalled a drain

**Found by.** An independent test by a model.

**Symptom.** No move of a drain finished, and the member was listed as ready.

**Cause.** A copy is striped over the source members, and another sender is tried only after a failure. Keepalives kept the call alive.

**Fix.** The member [isolates itself](hung-leader-disk-not-replaced.md) once a sync has hung for four times `log.leaderTimeout`, so its calls fail as those of a dead member do.
A device on which only reads hang, while syncs return, was [detected later](hung-follower-stops-all-sweeps.md).

**Test.** `MemberRecoveryTest.leaderWhoseDiskHangsRefusesCallsUntilTheDiskResponds` covers the mechanism. This case was checked with its original script, on a suspended block device.

**Cost.** That of the probe.

# isolated-member-cannot-rejoin

**Found by** an independent test by a model. It was a regression of [the detection of hung reads](hung-follower-stops-all-sweeps.md), and was never released.

**Symptom.** A follower with one hung read of a pack isolated itself. After the log was truncated and the other follower was killed, every push to the namespace timed out.

**Cause.** The isolation also refused Raft's messages, so the member fell behind the log. Its state transfer had to restore the replica that the hung read held, and failed on each attempt.

**Fix.** `DiskWatchdog` keeps syncing during a stall. An isolated member accepts Raft's messages while those syncs return and it is not the leader, so it needs no state transfer.
A member whose syncs hang as well still refuses them.

**Test.** `HungDataReadTest.isolatedMemberFollowsTheLogPastItsTruncation`.

**Cost.** One more sync for each `log.leaderTimeout` of a stall. An isolated member can win an election, and then hands over at its next check.

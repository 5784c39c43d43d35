# A leader whose disk hung kept leading

**Found by.** An independent test by a model.

**Symptom.** With the file system of the leader frozen, every large push failed after 20 s, and every member stayed ready.

**Cause.** Only an unflushed log entry revealed a hung disk, and a push with a payload blocks before it proposes one. Heartbeats and keepalives continued.

**Fix.** `DiskWatchdog` syncs one block every 2 s. If that takes four times `log.leaderTimeout`, and the other voters are a majority whose own probes return,
the member hands over, closes its connections and refuses every call until the sync returns. Callers then treat it as down, and the gateway repeats the push.
Proposing an empty entry was rejected: it would change the leader, but leave the blocked calls waiting, and do nothing for a follower.

**Test.** `MemberRecoveryTest.leaderWhoseDiskHangsRefusesCallsUntilTheDiskResponds`.

**Cost.** One small sync per storage node every 2 s, or every 5 s when idle; not measured. A stall of 8 s on one member ends the calls that it is serving.

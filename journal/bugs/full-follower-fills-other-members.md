# One full follower made the other members fill their disks with log

**Found by** an independent test by a model.

**Symptom.** With one follower out of space, overwrites of a 1 MiB volume filled the other two members, and writes were refused.

**Cause.** A follower that answers heartbeats counted as catching up, and was given 16 times `log.retentionSize` whatever the free space.

**Fix.** Each member judges its own disk. With less than twice `storage.reservedSpace` free, it discards the checkpointed log once the entries or the
payloads kept for others exceed a quarter of the reserve, and deletes its spare segments but one. A test for progress would not do, because a long
state transfer shows none either.

**Tests.** `DiskSpaceLimitTest.logIsNotRetainedForAFullFollowerAtTheExpenseOfTheReserve`.
It fails with the retention limit disabled: a write gets EIO.

**Cost.** In a group that is short of space, a lagging member needs a state transfer sooner.

# Volume writes overran the reserve

**Found by** an independent test by a model.

**Symptom.** fio filled a namespace through 24 volumes, with a reserve of 256 MiB. The members ended with 0 to 18 MiB free, so trims, deletions, outbound moves and new connections failed.

**Cause.** The leader admitted a volume write while one byte was free above the reserve. Only memory bounded the writes in flight, and each later took space in the log and in the image.

**Fix.** `WriteCharges` counts them against the leader's space, and against the last report of the followers that a majority needs. They may use a quarter of the reserve and one more write. A write beyond that is retried, and causes neither ENOSPC nor a handover.

**Failed attempt.** At first a new leader had no limit for its followers until their first report. After a handover for lack of space it took them to 2 and 78 MiB within a second. With less than four reserves free, it now assumes that they have none.

**What remained.** The original case passes, but in both runs one member ended with 2 MiB free and did not complete a deletion. By reading, a follower with much less space than the others appends down to 1 MiB once a majority is below the reserve. A successor with over four reserves free also has no limit for its followers for a second.

**Second fix.** Members report whether they can still append. A follower goes below the level of flushes only if the others cannot commit the entry without it. `WriteCharges` became part of [the ledger](../disk-ledger.md).

**Tests.** `ConcurrentWriteSpaceTest`, `GroupSpaceTest`, `DiskSpaceTest.newLeaderWithScarceSpaceAwaitsTheReportsOfItsFollowers` and `followerKeepsSpaceForCheckpointsWhileTheOthersAreJustBelowTheReserve`.

**Cost.** Near the reserve, volume writes are repeated, and each second they get half of the followers' remaining space plus an eighth of the reserve, even if they only overwrite.
A silent follower slows that renewal. A few hundred MiB above the reserve, with 64 writers, an independent test by a model measured 4.2 GiB written instead of 14.0, and a slowest write of 23 s instead of 8.5 (one run each, on a shared machine).

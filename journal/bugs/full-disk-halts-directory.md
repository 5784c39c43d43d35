# A full disk halted a directory member

**Found by** an independent test by a model.

**Symptom.** When another program filled a directory member's disk, its next checkpoint or log write halted it, and it stayed stopped. Two such
members stopped the directory.

**Cause.** Every failure of the log and of the database was fatal, including ENOSPC.

**Fix.** The log waits for space, as on a storage node. A commit or a flush of the database first waits until the memtables and 8 MiB fit on the disk.
A leader that waits for its database hands over. A failed fsync still halts.

**Failed attempt.** Repeating a flush after ENOSPC relied on RocksDB's own recovery, which in one of four runs did not finish within two minutes.

**Tests.** `DiskSpaceLimitTest.fullDirectoryLeaderHandsOverAndCatchesUp`.
Without the handover the test fails, since no write is acknowledged. Without the database's wait it fails only because the warning is missing: with 2
MiB free the member did not halt within two minutes, so the test does not reproduce the halt.

**Cost.** One statvfs call per commit; not measured. A request in progress on a leader that starts to wait can time out. A disk that fills during a flush was [fixed later](disk-fills-during-flush.md).

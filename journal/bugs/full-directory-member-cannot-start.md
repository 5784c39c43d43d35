# A directory member with a full disk exited at its start

**Found by** an independent test by a model.

**Symptom.** A directory member that was restarted on a full disk exited with `No space left on device`, and stayed down unless something started it again.

**Cause.** Extracting RocksDB's native library and opening the database both write, and only a running member waited for space.

**Fix.** The start waits for space too. The member answers no call until its database is open.

**Test.** `DiskFillsDuringFlushTest.directoryMemberStartsOnceItHasSpace`.

**Cost.** `cluster start-node` waits for such a member instead of failing at once.

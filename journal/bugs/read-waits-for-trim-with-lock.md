# read-waits-for-trim-with-lock

**Found by** a model that read the code.

**Symptom.** If a long trim began during a read of its range, the read waited for it while holding the replica's lock. The next change, and so the log, waited too.

**Cause.** A read repeats a few modified groups under the lock, whatever modified them.

**Fix.** After a long trim it repeats them without the lock.

**Test.** `VolumeReplicaTest.readThatALongTrimOvertakesIsRepeatedWithoutTheLock`. The stall was not observed on a cluster.

**Cost.** One more pass over those groups.

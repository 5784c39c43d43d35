# Damaged tombstones were never repaired

**Found by** a review by a model.

**Symptom.** One wrong byte in `tombstones` went unnoticed until the member's next start, which it refused.

**Cause.** Nothing read the file again.

**Fix.** The scrub reads it from the device. It rewrites each damaged entry with the record of that copy from another member; the index in memory still has the entry's hash and size.
Damage that a start or a lookup meets first still stops the member, which an operator then erases, as for a damaged checkpoint.

A start has no index to repair from, and a lookup cannot wait for another member on the apply thread. A repair of either was not attempted.

**Test.** `ModifiedReplicaTest.scrubRepairsDamagedTombstones`. `DamagedTombstonesTest` is expected to fail at a start.

**Cost.** One read of the file for each scrub.

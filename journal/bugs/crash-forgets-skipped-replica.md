# A crash forgot a replica that a state transfer could not fetch

**Found by** a review by a model.

**Symptom.** No member could supply a replica during a state transfer. After a restart, the member did not fetch it until the next scrub.

**Cause.** The pending check was only in memory. It could also run before the new records were installed, and then found nothing.

**Fix.** Every checkpoint lists the replicas that await a check, and those of a transfer are scheduled after its records are installed.

**Test.** `CorruptionRepairTest.replicaThatAStateTransferSkippedIsFetchedAfterARestart`.

**Cost.** None.

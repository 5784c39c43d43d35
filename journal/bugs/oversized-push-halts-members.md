# One push larger than the free space halted members

**Found by** an independent test by a model.

**Symptom.** The leader wrote the pack until ENOSPC, and a log append at that moment halted it. The replay did the same to the next leader.

**Cause.** Free space was checked before and after the body, but not while it was written. Pack merges had no check.

**Fix.** Every write to a push's temporary files (pack, index, expanded deltas, ref updates) is first charged to `WritePayloads`, which refuses it at
the reserve. A compaction starts only if the replica's size, 512 MiB at most, fits above the reserve together with the compactions in progress.

**Tests.** `DiskSpaceLimitTest.pushThatFitsOnNoMemberIsRefusedAndFreesItsSpace`, `ReplicaMaintenanceTest`.
Without the charge the first fails with a timed-out push, though not with a halt. Without the check before a compaction, the second fails in its case
that does not fit.

**Cost.** One statvfs call per 128 KiB or larger block received; not measured. A compaction that is skipped waits for the replica's next flush.

# A read error in an old copy halted the node, or kept the copy for ever

**Found by** an independent test by a model. The unanswered inspection was a known limit.

**Symptom.** `EIO` on opening an old replica halted its storage node at every `repo show` or sweep. `EIO` later in the inspection left it unanswered, so
the drain never finished.

**Cause.** `EIO` counted as corruption except in an old copy, where a divergence could not have been resolved: its fingerprint read the same sector.
The unconverted error then reached the handler that halts after a failed fsync.

**Fix.** `EIO` is corruption in every copy, so an unreadable old copy is DIVERGED. The fingerprint takes the inode, size and change time of a file that
it cannot read, which lets `move resolve --discard` delete it. A read error while a repository is flushed faults only its replica, since its failed fsync halts where it occurs.

**Tests.** `ModifiedReplicaTest.unreadableOldCopyDivergesAndCanBeDiscarded`, `CorruptionRepairTest.readErrorInAFlushFaultsOnlyItsReplica`.
The first fails for a volume if `EIO` is not corruption in an old copy. For a repository it fails, with a halt, only if the handling in a flush is
disabled too. Both kinds fail without the change to the fingerprint. The second test fails without the handling in a flush: the node halts.

**Cost.** A transient read error in an old copy needs an operator's `move resolve`.

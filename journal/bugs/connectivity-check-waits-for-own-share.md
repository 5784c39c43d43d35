# connectivity-check-waits-for-own-share

**Found by** an independent test by a model.

**Symptom.** With a heap of 512 MiB, the check of a repository with a tree of 72 MB did not end, and the old copy stayed. It
remained of [connectivity-check-deadlocks-work-pool](connectivity-check-deadlocks-work-pool.md); 0.2.0 does not have it.

**Cause.** Beside its own reservation, the check could not obtain the working memory for that tree.

**Fix.** Before one of its threads waits for more than fits beside the pool `connectivity_checks`, the walk releases its share of that pool.
A guarantee for the pool was rejected, because it would lower the largest tree that a push may have.

**Test.** `ConnectivityMemoryTest`.

**Cost.** Another walk can start beside such a one, whose own indexes are then not charged.

# connectivity-check-waits-for-own-share

**Found by** an independent test by a model.

**Symptom.** With a heap of 512 MiB, the check of a repository with a tree of 72 MB does not end, and the old copy stays. It
remains of [connectivity-check-deadlocks-work-pool](bug-connectivity-check-deadlocks-work-pool.md); 0.2.0 does not have it.

**Cause.** By calculation: beside its own reservation, the check cannot obtain the working memory for that tree.

**Fix.** None yet.

**Test.** Its script in `fault-tests/src/test/known-issues` is expected to fail.

**Cost.** None.

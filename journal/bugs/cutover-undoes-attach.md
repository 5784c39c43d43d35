
**What remains.** The fix needs feature level 3. `LostEntriesTest.attachAfterARecoveryBelowFeatureLevel3OutlastsTheMove` is expected to fail.

**Closed in 0.4.0.** A running group is never below feature level 3; see [supported-versions.md](../supported-versions.md). The expected failure in `LostEntriesTest` passes unchanged.


**What remains.** The fix needs feature level 3. `LostEntriesTest.attachAfterARecoveryBelowFeatureLevel3OutlastsTheMove` is expected to fail.

# Damage in the only log segment stopped a member

**Found by.** An independent test by a model.

**Symptom.** After a checkpoint had released the older segments, one flipped bit in the newest made the member exit with `entry 1 is missing`.

**Cause.** The state record with the new base lay behind the damage, so replay used the base from before the release and found a gap.

**Fix.** If replay ends with a gap or without a state, the log restarts at the last intact state record behind the damage, also in a file whose header is damaged.
To the group that is a rolled-back disk. A compaction writes its record twice, so that one bit cannot destroy it. A sole voter still refuses.
Keeping the previous segment instead was rejected: each compaction would need a new file, on a disk that may be full.

**Test.** `LogStoreTest.flippedBitInTheOnlySegmentLeavesAnEarlierStateOfTheLog`.

**Cost.** One more small record per compaction.

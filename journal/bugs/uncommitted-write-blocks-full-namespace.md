# An uncommitted write blocked a full namespace

**Found by** an independent test by a model.

**Symptom.** Another program left 6 MiB on every member while a volume write of 256 KiB was only in the leader's log. The namespace then committed nothing, so moves and deletions could not free space.

**Cause.** Below the last level of space, a follower withheld every entry above 128 KiB, even one that the majority needed and that fitted. Every later entry waited behind it.

**Fix.** Partial. While a majority is full, a follower appends such an entry if it leaves 1 MiB.

**What remains.** An entry that leaves less still blocks the log. A follower cannot append an entry that exceeds its free space, so only a leader without that entry can continue.

**Attempt, not kept.** A handover is impossible, because its target must hold every entry. In a prototype, a leader that had applied nothing for 5 s while a majority was full refused all calls for 10 s, to force an election.
With a write of 2 MiB and 1.5 MiB free on both followers, the write then failed with `ENOSPC` and a move was SWITCHED. Without it, the write failed with `EIO` and the move had not switched after 2 minutes (one run each).
It was not kept, because that condition also holds for a slow apply or a log that cannot grow, where it would depose one leader after another, and because it cannot help while a follower is down.

**Test.** `DiskSpaceTest.almostFullFollowerAppendsALargeEntryThatFitsIfTheOthersCannotCommitIt`. `entryThatLeavesLittleSpaceDoesNotBlockTheLog` is expected to fail.

**Cost.** Writes that were in flight can take a follower's free space down to 1 MiB.

# An uncommitted write blocked a full namespace

**Found by** an independent test by a model.

**Symptom.** Another program left 6 MiB on every member while a volume write of 256 KiB was only in the leader's log. The namespace then committed nothing, so moves and deletions could not free space.

**Cause.** Below the last level of space, a follower withheld every entry above 128 KiB, even one that the majority needed and that fitted. Every later entry waited behind it.

**Fix.** Partial. While a majority is full, a follower appends such an entry if it leaves 1 MiB.

**What remains.** An entry that leaves less still blocks the log. The leader would have to give way to a member without it; that was not tried.

**Test.** `DiskSpaceTest.almostFullFollowerAppendsALargeEntryThatFitsIfTheOthersCannotCommitIt`. `entryThatLeavesLittleSpaceDoesNotBlockTheLog` is expected to fail.

**Cost.** Writes that were in flight can take a follower's free space down to 1 MiB.

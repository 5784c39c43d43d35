# trim-blocks-full-namespace

**Found by** an independent test by a model.

**Symptom.** With both followers almost full, one trim blocked every later entry, deletions included. The fix of
[full-namespace-refuses-reader](full-namespace-refuses-reader.md) had caused this; no release had it.

**Cause.** The leader now proposed trims while a majority was full, but such followers withheld every change with a body.

**Fix.** While a majority is full, a follower appends any entry of up to 128 KiB, as it does a deletion.

**Test.** `DiskSpaceTest.almostFullFollowerAppendsATrimOnlyIfTheOthersCannotCommitIt` fails without the fix. The original case
passes.

**Cost.** Trims can use the last space of a log, which then waits for more. An entry above 128 KiB [must fit](uncommitted-write-blocks-full-namespace.md).

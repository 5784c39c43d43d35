# A suspended `git pack-refs` reverted a branch

**Found by** reading, and reproduced by an independent test by a model.

**Symptom.** Git packed a branch at A and was delayed. One flush packed the value B, and the next wrote A as a loose file. Git then unlinked that file,
and every replica had B and answered 503.

**Cause.** Git prunes a loose ref if it still has the value that git packed, without looking at `packed-refs` again.

**Fix.** Once git has written a replica's `packed-refs`, the store writes no loose ref there. Its own rewrites keep that fact as a trait of the file's header, because
nothing shows when the git process has ended. A list of the values at risk would not cover two overlapping git processes.

**Test.** `StockMaintenanceTest.pruningByASuspendedPackRefsRevertsNoBranch`.

**Cost.** Each flush of such a replica rewrites `packed-refs`, in time proportional to its refs, until the replica is moved or restored. Not measured. Other replicas read one more header for each flush.

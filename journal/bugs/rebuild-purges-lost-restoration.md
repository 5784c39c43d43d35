# A rebuilt directory let the sweep purge a repository whose restoration was lost

**Found by** an independent test by a model, as a lead; reproduced with separate processes.

**Symptom.** `node rebuild-group` lost a `repo restore`, and the directory was then erased and rebuilt. The next sweep no longer kept the repository, although nobody had deleted it again.

**Cause.** Only the directory's `closed` hint [recorded the restoration](lost-deletion-misleads-listing.md). A rebuild derives that hint from the copy, so both records then showed a deletion.

**Fix.** Before a rebuilt or forced group serves clients, its leader marks each closed copy with `MarkClosedBeforeRecovery`. A move carries the mark, and a close or a reopening clears it.
The sweep keeps a marked copy if a rebuild or a `declare-lost` has derived the resource's hint. The mark needs no directory, so it also covers one that was lost first.
Keeping every marked copy was rejected: each `force-recover` would stop the purges of its namespace, although an intact directory knows of each acknowledged restoration.

**Test.** `LostRestorationRebuildTest` fails without the fix.

**Cost.** A new entry and attribute at feature level 3; a namespace below it marks its copies when it reaches that level. A recovered group commits one entry for each closed copy before it serves.
After both a recovery and a rebuild, the operator must repeat the deletions that preceded the recovery. Repeating a marked deletion restarts its retention.

**Not covered.** If `node rebuild-group` of the directory loses the same restoration as the namespace, the hint is not derived, and no record shows the restoration. That case was not run.

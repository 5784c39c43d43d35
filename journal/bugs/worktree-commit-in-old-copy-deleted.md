# An old copy was deleted with a commit under a work tree's HEAD or FETCH_HEAD

**Found by** an independent test by a model.

**Symptom.** A commit made in `git worktree add --detach` of an old replica, or fetched into it, was deleted by the sweep. The move was COMPLETED.

**Cause.** The check looked only at `refs/` and at top-level files of exactly 41 bytes, and never at objects.

**Fix.** The check of an old copy now lists its files, and anything that it cannot explain is a divergence. Explained are the store's files, the indexes, locks and
temporary files of git's maintenance, and packs and loose objects that only repeat stored objects. `move diff` shows every line of `FETCH_HEAD`,
`MERGE_HEAD` and the refs of work trees, which `--save` keeps, and reports an unknown file as something that cannot be saved. The baseline of a diff
is now any replica whose refs have the sealed digest, since a replica with only an added object no longer counts as intact. A current copy is not checked in this way: a repair removes no objects, so it would never end.

**Tests.** `DivergenceTest.dataOutsideTheRefsIsADifferenceOfAnOldCopy`. `StockMaintenanceTest` shows that maintenance is no difference.

**Cost.** One walk of the replica's directories for each report and each scrub. Not measured. An object that was added while the copy was current also makes its move DIVERGED.

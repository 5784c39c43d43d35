# finalize-recreates-purged-work-tree

**Found by** an independent test by a model.

**Symptom.** The repository of a finalized, linked work tree was deleted. Each later `--finalize` exited with 1, and after the
purge it created the repository again.

**Cause.** The source recorded only the destination of its main work tree, so [the handling of deleted destinations](deleted-repository-fails-finalize.md) skipped
a linked one. For the same reason, a repeat after a `repo rename` created the former name again.

**Fix.** `--finalize` records each linked work tree's destination in `mover-import/work-trees/` (`FinalizedWorkTree`), and both kinds of source take the same checks.

**Test.** `PurgedDestinationTest`: `linkedWorkTreeIsNotCreatedAgain` and `linkedWorkTreeFollowsARename`.

**Cost.** One file for each linked work tree.

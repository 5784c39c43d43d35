# finalize-recreates-purged-work-tree

**Found by** an independent test by a model.

**Symptom.** The repository of a finalized, linked work tree was deleted. Each later `--finalize` exited with 1, and after the
purge it created the repository again.

**Cause.** A gap in [the handling of deleted destinations](bug-deleted-repository-fails-finalize.md), which skips a secondary
source.

**Fix.** None yet, and none was tried.

**Test.** The known-issue script of this name, which is expected to fail.

**Cost.** None.

# An import took the mirror of a repository for another repository

**Found by** an independent test by a model, as a regression of [restore-skips-mover-parent-name](restore-skips-mover-parent-name.md).

**Symptom.** With a shared hooks directory inside a read-only repository, `repo import` created a second repository that ended in `.mover-parent`, or exited with 1 if the first was finalized.

**Cause.** The search now entered that directory, whose links `HEAD` and `objects`, or `.git`, made it look like a repository.

**Fix.** Those links do not count either.

**Test.** `FenceHooksTest.mirrorOfARepositoryIsNoRepository`.

**Cost.** None.

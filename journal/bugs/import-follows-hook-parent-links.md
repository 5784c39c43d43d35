# import-follows-hook-parent-links

**Found by** a model's review.

**Symptom.** If `.mover-parent/` in a shared hooks directory was below the imported path, its links became sources. One whose repository was deleted failed every later import.

**Cause.** `RepositoryFinder` searched that directory.

**Fix.** It skips it.

**Test.** `FenceHooksTest.searchIgnoresTheLinksOfTheMirror`.

**Cost.** None.

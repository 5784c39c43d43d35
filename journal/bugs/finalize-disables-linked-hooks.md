# The final step disabled hooks that are links to a replaced one

**Found by.** An independent test by a model, on separate processes.

**How it showed.** With `update -> pre-receive` in a shared directory, the update hook stopped running for all repositories.

**Cause.** The link led to the fence, and so did its counterpart among the originals.

**Fix.** That counterpart now points to the original. The fence finds the originals from its own real path, which covers links from other directories.

**Test.** `LiveImportTest.sharedHooksKeepTheirParentDirectoryAndTheLinksToThem`.

**Cost.** None.

# The final step broke a hook that uses its parent directory

**Found by.** An independent test by a model, on separate processes.

**How it showed.** A shared hook that reads `$(dirname "$0")/../lib` refused every push to the other repositories.

**Cause.** The original hook moved one directory down.

**Fix.** It now moves to a directory beside the hooks directory, which has the same parent. The fence links siblings that are added later, if it may write there. Hooks that 0.2.0 installed stay as they are.

**Test.** `LiveImportTest.sharedHooksKeepTheirParentDirectoryAndTheLinksToThem`.

**Cost.** One more directory on the old server.

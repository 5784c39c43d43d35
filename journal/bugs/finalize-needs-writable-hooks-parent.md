# The final step needed to write beside the hooks directory

**Found by.** A model that tested the preceding fixes on separate processes.

**How it showed.** With an existing hook and a read-only parent of the hooks directory, `--finalize` failed.

**Cause.** The fix of `finalize-breaks-shared-hook` created the directory of the originals there.

**Fix.** In that case the originals go below `.mover-parent/` in the hooks directory, among links to the parent's entries. A path that ascends two levels from such a hook still differs.

**Test.** `FenceHooksTest` covers the links. The choice needs a user other than root, and only the original script shows it.
The test fails without the links, and also if `LiveFiles` follows them.

**Cost.** None.

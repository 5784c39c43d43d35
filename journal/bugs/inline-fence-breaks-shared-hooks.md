# inline-fence-breaks-shared-hooks

**Found by** an independent test by a model. The first fix of finalize-skips-chained-hooks caused it.

**Symptom.** After `--finalize`, a shared hook lost its group, so git ignored it, and a Python hook with a `#!/bin/sh` header failed every push. A hook with the message "cannot find" was refused.

**Cause.** The final step inserted shell text into a copy of the hook, and took every word "find" for a command.

**Fix.** The insertion is removed: a hook is moved by a hard link, with its content, owner and mode. The check for `find` requires an argument that can be a path, skips comments and negations, and names the line.

**Test.** `FenceHooksTest.movesTheOriginalFileUnmodified`.

**Cost.** A shell hook that calls `find` is refused until it has `-L`.

# finalize-skips-chained-hooks

**Found by** an independent test by a model.

**Symptom.** After `--finalize`, a shared hook that runs the files of `find "$0.d" -type f` found none, so the other repositories accepted pushes that their policy forbids.

**Cause.** The moved hook sees its siblings as symbolic links, and `find` does not enter a link.

**Fix.** If the hooks directory has a subdirectory, the fence is inserted into a regular shell script, which stays in place (`InlineFence`). A link or another script is still moved,
but the final step refuses if its text calls `find` without `-H` or `-L`. A call in a file that such a script loads is not detected, and a hook that was moved earlier stays there.

Running the moved script with the old `$0` was rejected, because a script that compares `$0` with `BASH_SOURCE` would silently do nothing. Hard links would miss later changes of the chain.

**Test.** `LiveImportTest.sharedHooksStillFindTheirChains`.

**Cost.** The final step edits such a script.

# The documented undo left a shared source read-only for its group

**Found by.** An independent test by a model, on separate processes.

**How it showed.** After the command, members of the group of a `--shared=group` repository still could not push.

**Cause.** The final step removes all write permissions, and the command restored only the owner's.

**Fix.** The command copies the mode of `objects/`.

**Test.** `LiveImportTest.documentedCommandRestoresTheModesOfASharedSource`, which runs the manual's line.

**Cost.** None.

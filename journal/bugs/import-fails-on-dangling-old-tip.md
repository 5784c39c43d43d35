# An import failed on an old tip without its parent

**Found by.** A model that tested the preceding fixes on separate processes.

**How it showed.** After a force push and `git repack -a -d`, every import failed with "Missing commit".

**Cause.** The fix of `follow-empties-deleted-repository` traversed the old value's ancestors, which the source need not have.

**Fix.** A missing ancestor means that the value was dropped.

**Test.** `SourceIdentityTest.mirrorsAForcePushWhoseOldTipHasLostItsParent`.

**Cost.** None.

# A rewritten source without an id was refused

**Found by.** A model that tested the preceding fixes on separate processes.

**How it showed.** After a force push and `git gc --prune=now`, an export or a source with a baseline of 0.2.0 counted as another repository.

**Cause.** The fix of `reused-source-path-overwrites-repository` looked only for the imported tips.

**Fix.** An export's identity is the resource id in its marker. For another source without an id or a tip, the importer asks mover whether it has one of the source's root commits.

**Test.** `BackupRestoreTest.mirrorsAnExportThatWasRewrittenAndPruned` and `SourceIdentityTest.mirrorsPrunedForcePushesWithABaselineOfThePreviousRelease`.

**Cost.** One traversal of the commits in that case (not measured).

# A follower emptied a repository whose source was being deleted

**Found by.** An independent test by a model, on separate processes.

**How it showed.** During `rm -rf` of a migrated source, `--follow` deleted every ref in mover, also after the finalization.

**Cause.** A missing `packed-refs` or `refs/` read as "no refs", and was mirrored as deletions.

**Fix.** Three guards, because `rm` deletes in any order:

- The baseline records which of the paths that git never removes the source had (`SourceIdentity`). A source that lacks one is refused.
- Before a deletion or a rewind is sent, the importer waits until the git directory has stopped shrinking, and checks it again (`DeletionMonitor`).
- A finalized source whose `refs/` is writable again cannot delete or rewind a ref.

An `rm` that is stopped for good after it has removed only loose ref files, or only a `packed-refs` that no import has seen, leaves a valid repository
with fewer refs. Nothing in it differs from deletions by git, so unless the third guard applies they are mirrored.

**Test.** `SourceIdentityTest.refusesAPartlyDeletedSource`, its variant for a baseline of 0.2.0, `refusesAFinalizedSourceWhoseRefFilesAreBeingDeleted`, and `DeletionMonitorTest`.
`DeletionMonitorTest.waitsUntilTheDirectoryStopsShrinking` fails if the monitor returns after one interval. It covers the monitor, not its call.

**Cost.** An import that deletes or rewinds a ref takes at least 500 ms longer, also inside the write block. A baseline has a new field, which 0.2.0 reports as corrupt; its own baselines still open.

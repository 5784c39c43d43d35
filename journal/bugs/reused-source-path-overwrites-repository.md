# A new project at a source's path replaced the migrated one

**Found by.** An independent test by a model, on separate processes.

**How it showed.** After a source was deleted and another project was created at its path, a repeated import replaced all refs in mover, with exit status 0.

**Cause.** A baseline identified its source by the path alone.

**Fix.** The importer stores a random id in the source (`mover-source-id`) and in the baseline, and refuses a source with another id or none. `--adopt` then permits only fast-forwards. Where the baseline has no id (0.2.0, a read-only source), the source must still have refs and share a commit with mover, so a fork at the same path is not detected there. An inode number would not do, because it is reused.

**Test.** `SourceIdentityTest.refusesAForkAtThePathOfAFinalizedSource` and `refusesAnUnrelatedHistoryWithABaselineOfThePreviousRelease`. Two `mirrors` tests there show that real force pushes and deletions still arrive.

**Cost.** A first import writes one file to the source, with two fsyncs (not measured). A source that was cloned again needs `--adopt`.

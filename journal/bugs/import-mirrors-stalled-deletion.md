# import-mirrors-stalled-deletion

**Found by** a model's review.

**Symptom.** An import deleted refs in mover if a fork replaced a source that had no id, or if an `rm` of the source stalled among its loose refs.

**Cause.** A fork shares the history, which was the only evidence for a read-only source or a baseline of 0.2.0. A ref file that `rm` has unlinked looks like a ref that git has deleted.

**Fix.** For a source without an id, the baseline records the birth time of the git directory. If it has none, the directory must be older than the baseline's file.
On a file system without birth times, a clone that replaces a deleted source can reuse its inode number, and then equals the source after a mirrored force push.

The stalled `rm` has no fix. Its order is that of the directories, so a loose ref may be the first file, and the source then has exactly the files that `git branch -D` leaves.
No wait separates them, and refusing both would stop mirroring deletions. Mover keeps the objects of a deleted ref.

**Failed attempt.** The contents are equal, but not the times: git 2.39 and JGit 6.10 and 7.8 modify the git directory when they delete a loose ref, and `rm` does not. A build refused a deletion if that directory was older than the baseline.
It refused `rm refs/heads/topic` and mirrored `git branch -D topic`. But it also refused a deletion by libgit2 1.9.7, so it would stop the import from such a server. And it still mirrored an `rm` that had first removed `hooks/`,
or that followed another deletion by git. It was undone.

**Test.** `SourceIdentityTest`: `refusesAForkWithABaselineOfThePreviousRelease`, `refusesAnEarlierForkThatReplacesASourceWithoutAnId` and `gitLeavesTheSameFilesAsARemovalThatStalls`. `refusesARemovalThatStallsAfterTheFirstRefFile` is expected to fail.

**Cost.** A read-only source that was copied anew needs `--adopt`, like a new clone of a writable one.

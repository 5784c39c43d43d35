# gitlab-housekeeping-blocks-import

**Found by** an independent test by a model.

**Symptom.** After the empty `refs/tags` of an intact source was removed, as GitLab's housekeeping does, every import refused the source as partly deleted.

**Cause.** The check of a source's identity took `refs/heads` and `refs/tags` for directories that are never removed.

**Fix.** A missing one counts only if the source has also lost an imported value below it. Even then it does not count if `packed-refs` is newer than the baseline and has a new or advanced ref below it:
git has then packed those refs since the last import, so no `rm` can have taken an imported value. That covers a merged branch that was deleted.

**What remains.** Without such a ref, the source is still refused, and the message says to create the directory again. Deleting a loose ref and packing leaves the same file contents as `rm -r`
(`housekeepingAfterADeletionLeavesTheSameFilesAsARemoval`). The time of `packed-refs` alone is no evidence, because deleting any packed ref rewrites it
(`refusesARemovalOfLooseRefsAfterGitHasRewrittenPackedRefs`).

**Failed attempt** (commit `18fcdcd7`, withdrawn). The baseline recorded which refs were packed, and a lost packed entry counted as a deletion by git. An independent test by a model showed that it mirrored a real loss
(renamed-branch-hides-ref-removal, 2 of 2 runs): git also drops that entry when it renames the branch or creates it again as a loose ref, so after `rm -r refs/heads` the import deleted the branch in mover with exit status 0.
By reasoning, those steps leave the same ref files as a deletion and housekeeping, so the files cannot decide this case either.

**Test.** `SourceIdentityTest.mirrorsASourceWhoseEmptyRefDirectoriesWereRemoved` and `mirrorsADeletionThatHousekeepingHasPacked`. `mirrorsADeletionThatOnlyHousekeepingFollows` is expected to fail.

**Cost.** None.

# gitlab-housekeeping-blocks-import

**Found by** an independent test by a model.

**Symptom.** After the empty `refs/tags` of an intact source was removed, as GitLab's housekeeping does, every import refused the source as partly deleted.

**Cause.** The check of a source's identity took `refs/heads` and `refs/tags` for directories that are never removed.

**Fix.** A missing one counts only if the source has also lost an imported value below it. Even then it does not count if `packed-refs` is newer than the baseline and has a new or advanced ref below it:
git has then packed those refs since the last import, so no `rm` can have taken an imported value. That covers a merged branch that was deleted.

**What remains.** Without such a ref, the source is still refused, and the message says to create the directory again. Deleting a loose ref and packing leaves the same file contents as `rm -r`
(`housekeepingAfterADeletionLeavesTheSameFilesAsARemoval`). The time of `packed-refs` alone is no evidence, because deleting any packed ref rewrites it
(`refusesARemovalOfLooseRefsAfterGitHasRewrittenPackedRefs`). A baseline that recorded which refs were packed could accept the deletion of only such refs, but not that of a loose one.

**Test.** `SourceIdentityTest.mirrorsASourceWhoseEmptyRefDirectoriesWereRemoved` and `mirrorsADeletionThatHousekeepingHasPacked`. `mirrorsADeletionThatOnlyHousekeepingFollows` is expected to fail.

**Cost.** None.

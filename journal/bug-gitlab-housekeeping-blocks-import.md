# gitlab-housekeeping-blocks-import

**Found by** an independent test by a model.

**Symptom.** After the empty `refs/tags` of an intact source was removed, as GitLab's housekeeping does, every import refused the source as partly deleted.

**Cause.** The check of a source's identity took `refs/heads` and `refs/tags` for directories that are never removed.

**Fix.** A missing one counts only if the source has also lost an imported value below it that `rm` can have taken. The baseline records which refs were loose and which were packed.
`rm` does not modify `packed-refs`, so git has made any change of a ref that was only packed, or that has lost its packed entry.
A lost loose value does not count either if `packed-refs` is newer than the baseline and has a new, advanced or formerly loose ref below that directory: git has then packed those refs since the last import.

**What remains.** If every loose ref of the directory was deleted or rewound, one of them was not packed before, and no ref there is new or has advanced, the source is still refused. The message says to create the directory again.
No fix is possible for a deletion: deleting a loose ref and packing leaves the same file contents as `rm -r` (`housekeepingAfterADeletionLeavesTheSameFilesAsARemoval`).
The time of `packed-refs` is no evidence, because deleting any packed ref rewrites it (`refusesARemovalOfLooseRefsAfterGitHasRewrittenPackedRefs`), and so does a copy (`refusesARemovalAfterPackedRefsWasCopied`).

**Test.** `SourceIdentityTest.mirrorsASourceWhoseEmptyRefDirectoriesWereRemoved`, `mirrorsADeletionThatHousekeepingHasPacked` and `mirrorsADeletionThatPackedRefsProves`. `mirrorsADeletionThatOnlyHousekeepingFollows` is expected to fail.
The first required the refusal after the deletion of a packed tag; it now deletes a loose one.

**Cost.** The baseline names each ref once more, or twice if it is both loose and packed.

# gitlab-housekeeping-blocks-import

**Found by** an independent test by a model.

**Symptom.** After the empty `refs/tags` of an intact source was removed, as GitLab's housekeeping does, every import refused the source as partly deleted.

**Cause.** The check of a source's identity took `refs/heads` and `refs/tags` for directories that are never removed.

**Fix.** A missing one counts only if the source has also lost an imported value below it. That state is the same as after an `rm -r`, so it is still refused, and the message says to create the directory again.

**Test.** `SourceIdentityTest.mirrorsASourceWhoseEmptyRefDirectoriesWereRemoved`.

**Cost.** None.

# rename-ignored-after-lost-renames

**Found by** an independent test by a model, of the fix named below.

**Symptom.** After the directory had lost two renames of a repository, its next rename succeeded, but both names answered 404
until a sweep undid it.

**Cause.** [The repair of a lost rename](rebuild-group-strands-renamed-repository.md) left the directory's version of the name
below the copy's. The copy ignores such a write, and the gateway committed without looking.

**Fix.** If the copy keeps another name, `CommitRename` reports its version. The directory raises the pending name above it, and
the gateway writes again.

**Test.** `RenameTransitionsTest.aRenameThatTheCopyIgnoredGetsAHigherVersionInsteadOfItsCommit`.

**Cost.** One field, used from feature level 3.

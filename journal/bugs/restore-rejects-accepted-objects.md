# A restore refused more objects that a push had stored

**Found by.** An independent test by a model, on separate processes.

**How it showed.** A commit of 60 MiB, a commit header that starts with `p`, and the tree mode 1100644 each failed the restore.

**Cause.** JGit's traversal is stricter than git and the storage nodes.

**Fix.** `CanonicalObjectReader` covers commits and tags too, in every traversal of the importer.

**Test.** `BackupRestoreTest.restoresACommitThatJGitCannotParse`.

**Cost.** Not measured.

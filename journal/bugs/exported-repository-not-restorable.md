# The importer refused content that a push had stored

**Found by.** An independent test by a model, on separate processes.

**How it showed.** A restore failed on a HEAD that is not UTF-8, and on a tree entry with the mode 644.

**Cause.** The importer had a check of HEAD that storage does not have, and JGit's traversal refuses a mode that git reads as a submodule's.

**Fix.** The check is gone. Traversals read trees through `CanonicalObjectReader`; the pack still holds the original bytes.

**Test.** `BackupRestoreTest.restoresAHeadThatIsNotUtf8AndAnUnknownTreeMode`.

**Cost.** Each traversed tree is copied once (not measured).

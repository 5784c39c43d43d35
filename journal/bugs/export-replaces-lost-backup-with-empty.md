# export-replaces-lost-backup-with-empty

**Found by** an independent test by a model.

**Symptom.** After `declare-lost`, a restore had created a repository and not yet pushed. A plain `repo export` archived the backup and wrote an empty one, which the repeated restore then imported.

**Cause and fix.** Those of [export-prunes-lost-repositories](export-prunes-lost-repositories.md). The export of the empty repository now fails, and the backup stays.

**Test.** `PurgedDestinationTest.pruneArchivesAPurgedRepositoryButNoLostOne`.

**Cost.** The export of a new, empty repository with a lost one's name fails until it has a ref.

# export-prunes-lost-repositories

**Found by** an independent test by a model.

**Symptom.** After `declare-lost`, a scheduled `repo export --prune` archived the only copies of the LOST repositories, and a
restore exited with 0 without them. The data stays in the archive.

**Cause.** The exporter takes every absent id for a deletion, unless the cluster has [none of the exports'
ids](../docs/backup.md).

**Fix.** None yet, and none was tried.

**Test.** The known-issue script of this name, which is expected to fail.

**Cost.** None.

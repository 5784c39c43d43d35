# An export from a half-restored cluster archived the good exports

**Found by** an independent test by a model, as a lead, and then reproduced with two clusters.

**Symptom.** A scheduled `repo export` ran against a new cluster whose restore was unfinished. It archived the export of a repository that was created but still empty and, with `--prune`, those that were
not yet created. The repeated restore exited with 0 without them.

**Cause.** A restore assigns new ids, and an id that the cluster did not list counted as deleted.

**Fix.** If the cluster has none of a directory's ids, and the feed does not continue from the previous run, the export records those ids in `@mover-export/foreign*.json`.
It never prunes such an export, and archives it only for a repository of that name that has refs. An empty one fails with the reason.
A cluster id in each marker was rejected, because the API has none and existing backups would lack it.
The cluster's record of deletions [later replaced those files](export-ignores-recorded-deletion.md).

**Test.** `BackupRestoreTest.keepsTheExportsThatANewClusterHasNotYetRestored`, which fails without the fix.

**Cost.** An export that is deliberately not restored must be moved away by hand. So must those of the same cluster, if every exported repository is deleted and the feed cannot tell.
An export by name lists all repositories if it finds no export of those named. A push to a repository that is not yet restored still lets it displace its export.

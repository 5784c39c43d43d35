# repeated-restore-false-conflict

**Found by** an independent test by a model.

**Symptom.** After a restore, a push, an export to the same backup and another push, a repeat of the restore failed with "changed in both the source and mover".

**Cause.** The source was now an export of the destination, so mover's earlier changes counted as the source's.

**Fix.** If the source is the destination's own export, and mover stores the export's value of such a ref, the ref is kept with the usual warning. A missing object shows lost writes, and remains a conflict.
Skipping the comparison for an own export would have hidden those.

**Test.** `BackupRestoreTest.repeatedRestoreKeepsRefsThatChangedBeforeAndAfterTheExport`.

**Open.** Since [restore-hides-lost-merge](restore-hides-lost-merge.md), the false conflict remains if the repository has moved since the export's last update, or the export has no history file.
`RolledBackExportTest.repeatedRestoreKeepsLaterPushesAfterAMove` is expected to fail.

**Failed attempt** (commit `db28c0bf`, withdrawn). A new route followed the copies' predecessors back to the export's epoch, and accepted them if each later group still had its initial history. Plain moves then passed.
An independent test by a model showed that it hid a real loss (restore-trusts-old-release-rebuild, 2 of 2 runs): `node rebuild-group` of 0.2.0 records no former group id, so a group that was rebuilt during a rolling upgrade counted as intact,
and a repeated restore kept the older value of a lost tag with exit status 0. That is worse than a false conflict. Trusting only copies that were staged at feature level 3 might work, and was not tried.

**Cost.** Two requests for each such ref.

Fixed by [the reflog](../reflog.md#the-importer): an exported value that it has after the baseline's was replaced, not lost. It has no values of HEAD, which [still needs](repeated-restore-false-head-conflict.md) the copy's history.

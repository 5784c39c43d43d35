# A rename made the sweep purge a repository whose restoration was lost

**Found by** an independent test by a model.

**Symptom.** `node rebuild-group` lost a `repo restore` and a `repo rename`. The first sweep kept the repository, and a later one purged it, although nobody had deleted it again.
That was a regression of e036cabf, with which the sweep repeats a lost first rename. An operator's rename after the recovery had the same effect before.

**Cause.** The sweep took a closed copy at or above the directory's `closed_version` for a later deletion. A rename raises the version of a closed copy too.

**Fix.** A closed copy admits only `CLOSE`, `REOPEN` and `RENAME`. If the copy was ever renamed, and the directory lists it as open at some version, the sweep no longer lists it as closed.
It keeps the copy and says why. A repeated deletion updates the directory itself. No state machine or format changes.

**Test.** `LostDeletionTest.renameAfterALostRestorationIsNoNewDeletion` fails without the fix.

**Cost.** The sweep cannot distinguish this from a real deletion that the directory has not recorded, of a renamed repository that was restored earlier or predates a `directory rebuild`.
It keeps that repository too, until the deletion is repeated, as the deletion's error response asks. Storing the version of the closing write would be exact, but changes a format; it was not tried.

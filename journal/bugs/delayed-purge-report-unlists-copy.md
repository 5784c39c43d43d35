# A delayed report of a lost purge unlists a copy that has served

**Open in part.** It is the remainder of [request-outlives-recovery](request-outlives-recovery.md).

**Symptom.** A namespace loses a `Purge` and serves while the directory is down. The coordinator's report reaches the directory before the namespace's new history number does, so it is accepted.
The namespace then fences the unlisted copy. Writes in between are kept in it, but no name leads there.

**Fixed** for a copy that is still closed, which is the usual case, since a retention lies between the close and the purge. It is now fenced until the directory has the number, so nothing reopens it.

**Why the rest stays.** If the close was lost too, the copy looks like any other, and only the directory knows better.

| Option | Why not |
|---|---|
| Serve nothing without the directory | 0.3.0 serves then |
| The directory asks the namespace before it accepts a report | Its own entry can be delayed past that answer |
| List the copy again | It would also revive a resource that was purged on purpose and not written since. No record says whether a copy was written after a recovery |

**Tests.** `NamespaceReconcilerTest.closedCopyAcceptsNoWriteWhileTheDirectoryMayAcceptADelayedReport`. The case that has lost its close is expected to fail.

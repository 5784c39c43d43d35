# A temporary snapshot loses its lease in a rebuild of the directory

**Open.** Found by the [check of the promises](../promise-check.md). Nothing is lost.

**Symptom.** After `directory rebuild`, a temporary snapshot is an ordinary read-only volume. If its `volume export` is killed, it stays until it is closed and purged.
A renewal is refused with `is not temporary`; a running export continues, and deletes the snapshot as usual.

**Cause.** Only the directory's `ForkRecord` has the expiry. A rebuild reads the namespaces' records, and none says that a copy is temporary.

**Why it stays.** Keeping the snapshot is the safe error. A fix needs a flag in the copy's specification, which moves with it and which its own copies must not inherit.
The name is no evidence: a user's volume can end in `.export-ID` too.

**Test.** `LostLeaseTest.snapshotKeepsItsLeaseInARebuild` is expected to fail.

# A move stays SWITCHED if its source has lost the move to it

**Found by** an independent test by a model, as a lead; reproduced with separate processes.

**Symptom.** A repository moves to a namespace and away again, and the namespace is rebuilt from a survivor that lacks both moves. The repository is intact, but the second move stays SWITCHED.
Each sweep keeps the old copy: `the directory lists it as moved, but its namespace records ABSENT`. By reading, that listed copy also keeps the name after a purge, and prevents the namespace's removal.

**Cause.** `SweepPlanner` never takes a missing record as a reason to delete, and no command lets an operator give up such a copy.

**Fix.** A member without a replica now reports whether its disk has an entry at the copy's path. If none has, and the current copy passes the usual check, the sweep sends `RecordDeleted`.
It deletes no file and writes no tombstone. Otherwise it keeps the copy listed and names the members; a member of 0.2.0 counts as having files.

If the survivor has the `Stage` of the first move but not its `Activate`, the record is STAGING. `Discard` would delete its files without a comparison,
so it gets [`Supersede`](../reconciliation.md), and the sweep keeps it as DIVERGED.

**Test.** `LostInboundMoveTest` fails without the fix. `SweepProcedureTest.endsAMoveWhoseSourceHasLostItsActivation` covers the STAGING record.

**Cost.** One new field in a replica's report.

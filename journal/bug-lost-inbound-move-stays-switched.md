# A move stays SWITCHED if its source has lost the move to it

**Found by** an independent test by a model, as a lead; reproduced with separate processes.

**Symptom.** A repository moves to a namespace and away again, and the namespace is rebuilt from a survivor that lacks both moves. The repository is intact, but the second move stays SWITCHED.
Each sweep keeps the old copy: `the directory lists it as moved, but its namespace records ABSENT`. By reading, that listed copy also keeps the name after a purge, and prevents the namespace's removal.

**Cause.** `SweepPlanner` never takes a missing record as a reason to delete, and no command lets an operator give up such a copy.

**Not fixed, and not attempted.** `RecordDeleted` alone is not enough: an inspection reports MISSING for a copy without a record and does not look at the disk, so it could release the name
while files remain. `Discard` would delete such files without a comparison with the sealed digest. A fix needs a report of each member's directory first.

**Test.** `LostInboundMoveTest` is expected to fail.

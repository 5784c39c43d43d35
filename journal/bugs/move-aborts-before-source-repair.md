# move-aborts-before-source-repair

**Found by** the developers, by reading; reproduced by a model, with a repository and with a volume.

**Symptom.** Each source member had one damaged byte, at different offsets of one piece, and a move was the first to read them. The move was ABORTED, although
the members could patch each other.

**Cause.** The first attempt made every member find its damage. The next two were answered with DAMAGED before any repair had run, and three corrupt primaries were final.

**Fix.** A member answers a move with UNAVAILABLE until a repair of its fault has failed. Corruption is final only after two attempts with each primary,
because the attempt that finds the damage fails before the member knows of it.

**Tests.** `DamagedSourceTest`, which also shows that equal damage still aborts the move, and `BulkCopyProcedureTest`.

**Cost.** A move of an unrepairable source aborts one repair later. `OpenSnapshotRequest` has a new field; an older member ignores it and answers as before.

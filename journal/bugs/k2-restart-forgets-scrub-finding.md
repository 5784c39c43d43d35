# A finding of missing objects was forgotten, and the sweep deleted the old copy

**Found by** a model's review; an independent test by a model reproduced it and found the form without a restart.

**Symptom.** Every replica of a current copy lacked an object although its checksums matched. The scrub reported it. After a restart, or after a
"repair" from an equally damaged member, the sweep deleted the intact old copy, and clones failed for good.

**Cause.** Only the scrub walked the objects, and its finding was a field of the open store. Every other check compared checksums, so it cleared
a finding that it could not have made.

**Fix.** Nothing depends on remembering the finding. Each check that clears a fault (after a patch, a redo or a restart), the check of a repair's
source, and the sweep's check of the current copy now walk the objects. A repair's restore ignores the source's connectivity proof.

**Tests.** `MissingObjectTest` writes the damage itself. `RestoreTest.repairDoesNotTrustTheProofOfItsSource`.

**Cost.** Each member of the destination reads every commit, tree and tag of a repository once before its old copy is deleted. Not measured.

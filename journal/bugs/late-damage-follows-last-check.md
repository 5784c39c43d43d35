# An old copy was deleted after the current one had been damaged

**Found by** a review by a model.

**Symptom.** The current copy was damaged after the sweep's check, while the sweeper was frozen, its `Reclaim` was delayed or the old copy was being read. The old copy was still deleted.

**Cause.** Only the coordinator checked the current copy, before `Quarantine`. Reading a large old copy then takes hours.

**Fix.** `Reclaim` names the current copy. The source's leader checks every byte of it again after it has collected its own members' reports, and
proposes the deletion directly afterwards. The field is not logged. The second check omits the walk of the objects, whose result cannot change while the checksums match.
An expiry time in `Reclaim` was rejected, because it needs two clocks to agree.

Damage can still follow any last check. That is the same as damage after the deletion, which the other replicas repair.

**Test.** `LateDamageTest`, and `SweepProcedureTest.keepsTheOldCopyIfTheCurrentOneIsDamagedBeforeTheReclaim`.

**Cost.** The sweep reads each current copy twice; not measured. The source's leader must reach the current namespace. A leader of an earlier release skips the second check.

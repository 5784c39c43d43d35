# One failed rename made a move COMPLETED while a member kept the old copy

**Found by** an independent test by a model, with `EIO` from `rename` under load.

**Symptom.** A member could not rename an old copy into `trash/` for a moment. The move was COMPLETED and the name was released, but the files stayed for good.

**Cause.** The last check runs under the name `ID-EPOCH.recheck`. A failed rename left that name, where the next attempt did not look, so it took the replica for absent.
A failed rename back, of a modified replica, did the same.

**Fix.** A replica that does not reach the trash is renamed back. If that fails too, the member looks for it under the name of the check. A restart renames it back, as before.

**Test.** `ReplicaLayoutTest`; both cases fail without the fix.

**Cost.** None.

# known-version-too-high-after-recovery

**Found by** a review of the code by a model.

**Symptom.** For up to 30 s after its last answer from a lost copy, and in every write that it held meanwhile, a gateway named that copy's version to the recovered one.
Storage then could not tell that it had evicted a write's receipt, so a replay could have been applied twice (not seen; it needs an
eviction during the hold). A forced recovery of a group lowers versions too, within one epoch.

**Cause.** `KnownVersions` and a held request kept the highest version of a resource, and storage accepted any version above its evicted receipts.

**Fix.** An entry of `KnownVersions` has its copy's epoch. A later epoch replaces it, and a write to a later epoch does not use it.
Storage refuses a write that names a version above the copy's, once it has confirmed that it is the leader. The gateway continues with the copy's version,
also after an unanswered attempt, because a lower version only makes storage check more receipts.

**Tests.** `AdmissionTest.requestThatNamesAVersionLostInARecoveryIsRefused`; in `RouterTest`, `writeAfterARecoveryNamesNoVersionOfTheLostCopy` and `writeHeldAcrossARecoveryContinuesWithTheLowerVersion`.

**Cost.** A gateway's first write after a move may ask for the version first, and a write after a recovery may be sent twice. An older gateway reports
an unknown outcome for a write that it has held across a recovery after an unanswered attempt. Not measured.

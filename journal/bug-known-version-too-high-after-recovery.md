# known-version-too-high-after-recovery

**Found by** a review of the code by a model.

**Symptom.** For up to 30 s after its last answer from a lost copy, a gateway named that copy's version in writes to the recovered one.
Storage then could not tell that it had evicted a write's receipt, so a replay could have been applied twice (not seen; it needs an
eviction during the hold). Afterwards each write first asked for the version, until the recovered copy had passed the lost one.

**Cause.** `KnownVersions` kept the highest version of a resource, and a recovery lowers it.

**Fix.** An entry has its copy's epoch. A later epoch replaces it, and a write to a later epoch does not use it. A write that is already
held during the recovery keeps its version.

**Test.** `RouterTest.writeAfterARecoveryNamesNoVersionOfTheLostCopy` fails without the fix.

**Cost.** A gateway's first write after a move may ask for the version first. Not measured.

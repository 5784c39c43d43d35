# A DIVERGED copy was not recovered although its sealed content was intact

**Found by** an independent test by a model, as a lead.

**Symptom.** With a foreign ref or object in every replica of an old copy, `declare-lost` recovered the repository before a sweep, and left it PENDING after one.

**Cause.** The sweep records the modification as damage, and a damaged replica serves no snapshot.

**Fix.** Not yet made. The bulk copy should accept a damaged old copy, since it verifies the sealed digest. A repair must not, because it overwrites its replica.

**Failed attempt.** A field of the snapshot request let a bulk copy open an old copy whose store is damaged but usable. Every member still answered that it is damaged; the cause was not established.
The store may count as unusable, or fail to open its snapshot.

**Test.** `DivergedRecoveryTest`, which is expected to fail.

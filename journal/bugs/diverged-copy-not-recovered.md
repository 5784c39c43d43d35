# A DIVERGED copy was not recovered although its sealed content was intact

**Found by** an independent test by a model, as a lead.

**Symptom.** With a foreign ref or object in every replica of an old copy, `declare-lost` recovered the repository before a sweep, and left it PENDING after one.

**Cause.** The sweep records the modification as damage, and a damaged replica served no snapshot. A repository also keeps only the digest of its sealed refs:
once its store is reopened, it knows that the ref files differ, but not how.

**Fix.** Partial. A bulk copy, which verifies the sealed digest and overwrites nothing, accepts a modified old copy; a repair does not. A repository derives its sealed
refs in memory, and the digest confirms them. That covers a changed HEAD, one added ref anywhere, any number of loose refs that are new or hide packed ones,
and updates of one loose ref. A volume serves its chunks beside foreign files. The replicas stay as they are.

**Failed attempt.** The first fix only let the damaged store serve. Every member still refused, for the second cause above.

**What remains.** The name of a deleted ref and the bytes of an overwritten chunk no longer exist, so nothing can produce the sealed content from such a copy. Several overwritten refs,
or several added and packed ones, would need a search that grows exponentially. Recovering the modified content instead would serve data that no client wrote, so that is left to an import.

**Tests.** `DivergedRecoveryTest`, `SealedSnapshotTest`. Its `restoresADeletedRef` is expected to fail.

**Cost.** One field in a request, which older builds ignore. Only one member sends a modified copy.

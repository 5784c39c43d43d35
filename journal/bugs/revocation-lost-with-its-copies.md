# revocation-lost-with-its-copies

**Found by** a model, while it designed the [directory's backup](../directory-backup.md#revocations).

**Symptom.** A token worked again on each gateway that started later, if the directory was lost together with the namespaces that had
stored its revocation. The gateways that kept running still refused it.

**Cause.** A rebuild reads revocations only from the surviving namespaces, and one namespace is enough to acknowledge a revocation.

**Fix, in part.** When a running gateway finds that the directory was rebuilt or has lost state, it sends the revocations that the
directory lacks, with the actor `backup`. The directory passes them on to every namespace.

**What remains, and why.** The token works on a gateway if no node that it can reach knows of the revocation. To that gateway, the
cluster looks exactly like one in which nothing was revoked, so it can only accept both tokens or refuse both.

| Option | Verdict |
|---|---|
| Refuse every token without the directory | Running gateways must serve through its outage |
| Acknowledge only when every namespace has the revocation | A leaked token could not be revoked during any outage, and a cut-off gateway would accept it all the same |
| Invalidate every token in a rebuild with a lost namespace | Every push would fail until its owner had a new token. An operator who wants that can replace the cluster secret |

**Tests.** `BackupServiceTest.gatewayRestoresARevocationThatWasLostWithItsBackup`. `revocationSurvivesTheLossOfEveryNodeThatKnewIt` is
the same case without a gateway, and is expected to fail.

**Cost.** None in normal operation.

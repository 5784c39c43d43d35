# A second rebuild gave a name to its former owner

**Found by** an independent test by a model.

**Symptom.** After a rebuild with a lost namespace, a recovered repository was `recovered/ID` because another had its name. The next rebuild gave it
that name, so the URL served the wrong repository.

**Cause.** The substitute was recorded only in the directory. Two current copies held one name, and a rebuild gave it to the lower id.

**Fix.** A substitute for a taken name is also a pending rename, which a gateway writes to the current copy, after its recovery if need be. An
operator's rename finishes that write first. A conflict that a rebuild under 0.2.0 has left remains until its `recovered/ID` resource is renamed.

**Tests.** `BackupServiceTest`.

**Cost.** A field of `RestoreResource` at feature level 3.

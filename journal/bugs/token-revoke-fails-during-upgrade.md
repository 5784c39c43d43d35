# A revocation failed in one stage of the upgrade from 0.1.0

**Found by** an independent test by a model.

**Symptom.** With the directory and one member of a namespace upgraded, `token revoke` failed after 20 s although the token was revoked.

**Cause.** An incarnation id was taken as proof that a namespace can store a backup, but one upgraded member reports it. `namespace remove` relied on
the same test.

**Fix.** A namespace whose leader reports feature level 1 needs no backup. A removal is refused while a ready member reports no incarnation.

**Tests.** `BackupServiceTest`. `NamespaceRemovalGuardTest` fails without the refusal of a removal.
The original script waited for feature level 2; it passes once it also accepts level 3.

**Cost.** None.

# export-blocked-by-twice-renamed-duplicate

**Found by** an independent test by a model.

**Symptom.** 0.2.0 exports a repository by name as A, and after a rename as B. It is renamed to C, and a new repository takes B.
`repo export B` then fails until a run over all repositories. It remains of
[export-by-name-blocked-by-duplicate](bug-export-by-name-blocked-by-duplicate.md); 0.2.0 does not have it.

**Cause.** `ExportReconciler` frees the name only if the repository has an export under its current name.

**Fix.** None yet.

**Test.** None: the case that showed it needs the earlier release.

**Cost.** None.

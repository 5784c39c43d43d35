# A rebuild routed a repository to a reused namespace name

**Found by** an independent test by a model.

**Symptom.** A repository had moved to a namespace that was then lost, and was recovered into a third. New disks took the lost name, and the
third namespace was lost with the directory. The rebuild routed the repository to the new, empty namespace, so `declare-lost` omitted it and it
never served again, although its first copy was intact.

**Cause.** Under a reused name, a missing successor counted as erased only if no RETIRED copy existed, which protects such a copy from a wrong
purge. The condition also disabled the other outcome, a route to the lost namespace, which deletes nothing.

**Fix.** If the rebuild has a lost namespace, a RETIRED copy no longer prevents that route, and `declare-lost` recovers from it. A SEALED or STAGING
copy still does: its move is unfinished, so the missing record may belong to the current incarnation.

**Tests.** `ErasedRouteTest.resourceWhoseSuccessorNameWasReusedIsRoutedToALostNamespace`.

**Cost.** None.

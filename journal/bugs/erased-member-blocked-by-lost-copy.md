# erased-member-blocked-by-lost-copy

**Found by** an independent test by a model, of the fix named below.

**Symptom.** An erased member stayed a learner for good if one copy was missing on both other members, so the next restart stopped
the namespace.

**Cause.** A regression of [the wait for every copy](new-member-votes-without-copy.md). A replacement waits even for a lost
copy, because the old voter may hold part of it. An erased member counted as the replacement of its own former disk.

**Fix.** That disk is no voter to wait for.

**Test.** `MembershipTest.dataThatBothOtherVotersLackDoesNotBlockAnErasedMember`.

**Cost.** None.

# A long sweep kept old copies for a member that had returned

**Found by** a review by a model, as a lead.

**Symptom.** A member was down when a sweep began. While that sweep lasted, no old copy of its namespace was deleted after the member's return, not even by a new `sweep run`.

**Cause.** A sweep read the cluster's health once, but also takes on the copies that become eligible and the work of later sweeps.
Stale health deleted nothing: it only postpones steps, and each deletion rests on the members' current reports.

**Fix.** A running sweep reads the health every 5 s, and before it starts a later sweep's work.

**Test.** `ConcurrentSweepTest.aLongSweepNoticesThatAMemberHasReturned`, which failed before the fix.

**Cost.** One status call to each storage node every 5 s during a sweep. Not measured.

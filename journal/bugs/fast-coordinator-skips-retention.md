# One wrong clock ended an old copy's retention early

**Found by** an independent test by a model.

**Symptom.** With a coordinator whose clock was 2 h ahead, an old copy was deleted seconds after its move, despite a retention of 1 h.

**Cause.** The retention started by the source leader's clock alone and ended by the coordinator's alone. A leader that was behind had the same effect.

**Fix.** As for a purge, two clocks must agree at each end. `Retire` carries the coordinator's time and records the later of that and the leader's.
`Quarantine` carries the end of the retention, and is rejected until the leader's clock has reached it.

Two clocks that are wrong in the same direction can still shorten a retention. Any fixed number of clocks has that limit, and a monotonic clock
does not survive a restart.

**Tests.** `SweepProcedureTest.retainsAnOldCopyWhenTheCoordinatorClockIsAhead` and `retainsAnOldCopyWhenTheLeaderClockWasBehindAtTheMove`.

**Cost.** Two new fields, which count only once every member of the source runs 0.3.0. A wrong clock can now lengthen a retention by its error, and a
rejected `Quarantine` waits for the next sweep.

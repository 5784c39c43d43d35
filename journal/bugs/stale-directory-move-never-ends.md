# stale-directory-move-never-ends

**Found by** an independent test by a model.

**Symptom.** After `node rebuild-group` of a directory member that lacked a move, the next move of that resource stayed in
CUTOVER, ignored `move cancel`, and held a slot of its drain.

**Cause.** The directory gave it the epoch of the lost move. The planner found the source sealed for that epoch and another
namespace, and waited.

**Fix.** Such a move discards its destination and aborts with "the source has already moved", as one with another epoch did. The
old copy keeps forwarding requests.

**Test.** `MoveProcedureTest.abortsAMoveWhoseEpochTheSourceHasSealedForAnotherNamespace`.

**Cost.** None.

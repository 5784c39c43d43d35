# A drain failed on a resource that had just been purged

**Found by** an independent test by a model.

**Symptom.** A source follower froze during a purge. The drain moved the purged resource three times, each move aborted, and the drain was FAILED.

**Cause.** Only the sweep told the directory of a purge, after waiting for every member. Until then the resource remained a candidate.

**Fix.** A move that finds its source purged records that itself before it aborts. This also covers a sweep that dies between the two steps.

**Test.** `MoveProcedureTest.recordsAPurgeThatTheDirectoryHasMissedWhenItAborts`.

**Cost.** None.

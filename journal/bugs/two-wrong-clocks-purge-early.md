# Two wrong clocks purged a deleted resource early

**Found by** a review by a model.

**Symptom.** If the clocks of the coordinator and of the namespace's leader were both ahead, a retention ended early. One wrong time server was enough.

**Cause.** Only wall clocks measured the retention.

**Fix.** Each storage member measures on its monotonic clock how long it has run since it saw a copy closed or retired, and saves those ages every 30 s.
The leader refuses `Purge` and `Quarantine` until its own age covers the retention, less one minute. The minute keeps a timer that starts at the next update from delaying a deletion.
No entry or guard of the log changes, so groups of mixed versions agree.

**Earlier attempts.** The first fix recorded steps of the wall clock, and missed a node that starts with a wrong one. A replicated retention clock passed its unit tests but was never landed;
it needs a new entry, and a write to each idle log.

**Test.** `WrongClocksTest` restarts a namespace and the coordinator 30 days ahead; without the fix, the sweep deletes both copies. `RetentionTimersTest` covers the ages.
They replace `ClockStepsTest`, and an expected failure in `SweepProcedureTest` that could not tell a wrong clock from elapsed time. No test waits out a retention above a minute on a running cluster.

**Cost.** The leader's downtime prolongs a retention, and so do up to 30 s for each restart. A retention starts again at the upgrade, when a deleted resource moves, and while a new or erased
member leads. A refused copy waits for the next sweep. Each member scans its records every 30 s and, while it has such copies, rewrites about 50 bytes for each; not measured.

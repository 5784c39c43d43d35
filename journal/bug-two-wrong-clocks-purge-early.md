# Two wrong clocks purge a deleted resource early

**Found by** a review by a model.

**Symptom.** If the clocks of the coordinator and of the namespace's leader are both ahead, a retention ends early. One wrong time server is enough.

**Cause.** Only wall clocks measured the retention.

**Fix.** Partial. Each storage node records the steps of its wall clock against its monotonic clock. The leader refuses `Purge` and `Quarantine`
if the retention has passed only because of such a step, however many clocks agree. A step counts for at most one retention.

**What no fix can cover.** A node that starts with a wrong clock sees no step. A cluster that restarts with its clocks 30 days ahead has the same disks and
inputs as one that was off for 30 days, and the second must purge. Counting only running time would tell them apart, but it is a different promise: each member would need
a durable counter for each deleted resource, and a move, a replacement or an outage would prolong the retention.

**Test.** `ClockStepsTest` covers the calculation; no test steps the clock of a running node. `SweepProcedureTest.purgesNothingEarlyWhenTwoClocksAreAhead` is expected to fail.

**Cost.** The correction of a clock that was behind can delay a deletion by up to one retention, or by the step if the deletion preceded it.

# A coordinator took 20 s to stop when all nodes stopped at once

**Found by** an independent test by a model, as a lead. In one run a coordinator took 20.4 s, and the other nodes at most 5.4 s.

**Cause.** Its periodic tasks were waiting for the stopped directory. It closed them one after another, with 5 s for each, while the others began new runs.

**Fix.** It stops all schedules first, and the tasks share the 5 s.

**Test.** `PeriodicTaskTest.closeAllStopsEveryTaskBeforeItWaitsForOne`, which fails if they are closed in turn.

**Cost.** None.

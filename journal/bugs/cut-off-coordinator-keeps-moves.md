# cut-off-coordinator-keeps-moves

**Found by** an independent test by a model.

**Symptom.** A coordinator that reached the directory but no storage node kept its share of the moves, which stalled beside an
idle coordinator. `sweep run` went to it too.

**Cause.** Work was divided among the coordinators with a heartbeat, whatever they could reach.

**Fix.** Each coordinator calls the leaders that the directory lists, and its heartbeat names those that failed four rounds in a
row. A move or drain goes to the coordinators that reach its namespaces, and other work to those that reach the most. Four rounds
outlast the heartbeat of a stopped leader, so a failover moves no work. The reports count only once every coordinator runs 0.3.0:
an older one would not take over what a newer one gives up.

**Test.** `CoordinatorPartitionTest`.

**Cost.** One call to each namespace every 3 s from each coordinator, and a new heartbeat field. Not measured.

# import-into-old-leader-leaves-repository

**Found by** a model's review.

**Symptom.** An import that a leader or gateway of 0.1.0 refused left an empty repository. Separately, an upgraded storage node did not learn other namespaces' new members from a directory of 0.1.0.

**Cause.** The importer created the repository before the first request that 0.1.0 refuses. `Topology` called a method that 0.1.0 lacks.

**Fix.** Before a creation, `LeaderVersionCheck` reads the leaders' versions. Deleting the repository afterwards was rejected: it would reserve the name until the purge, and could hide a push. `Topology` reads the whole view if the method is unregistered.

**Test.** `ImportRaceTest.createsNoRepositoryThatAnOldLeaderWouldLeaveEmpty` and `TopologyUpgradeTest`.

**Cost.** One more request for each imported repository, and one list of the nodes for a run that creates any (not measured). While one namespace has such a leader, a first import needs `--namespace`. The check is skipped for a token that may not list the nodes, and does not see a later change of leader.

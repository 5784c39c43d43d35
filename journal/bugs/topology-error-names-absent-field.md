# An invalid namespace name was reported for a field that topology files lack

**Found by** an independent test by a model.

**Cause.** The name was first validated in a directory member's `clusterNamespaces`.

**Fix.** `TopologyNode` validates it, and names the node and `namespace`.

**Test.** `DeploymentTest.invalidTopologyWritesNothing`.

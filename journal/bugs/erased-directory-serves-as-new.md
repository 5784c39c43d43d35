# An erased directory served as a new cluster

**Found by** the design of [lost groups](../lost-groups.md).

**Symptom.** With the established namespaces down and the gateways restarted, an erased directory registered an empty namespace and served as a new cluster
until an established namespace returned.

**Cause.** Gateways and coordinators remembered their directory only in memory.

**Fix.** Their [`witness` file](rolled-back-disks-serve-older-data.md) now records it. An empty directory registers no namespace while such a node runs, and names the node.

**Second fix.** If every running node is erased or new, only the configuration can tell that others exist. `cluster configure` now writes the topology's namespaces
into each directory member's `clusterNamespaces`, and an empty directory registers none until each has a ready member. An established one then reports the loss.
A first installation needs no further command.

**What remains.** Without that list, the disks and files equal those of a new cluster, which must serve. Files that were written by hand or by an earlier version lack it, and must stay valid.
A local cluster lacks it too: `cluster up` starts every node, and `ErasedClusterTest` requires a local cluster to serve with one of its namespaces down. A gateway that starts after the first registration does not
stop the directory, because one reused disk could then stop a healthy cluster. The directory still stops when an established namespace returns.

**Tests.** `ErasedClusterTest`. In `ErasedDirectoryAloneTest`, `emptyDirectoryWaitsForEveryConfiguredNamespace` fails without the second fix, and the case without a list is expected to fail.

**Cost.** A new cluster on old hosts needs empty data directories for its gateways and coordinators too, and serves only once every namespace has started.
Earlier versions refuse a file with the new field.

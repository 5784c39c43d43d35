# An erased directory served as a new cluster

**Found by** the design of [lost groups](lost-groups.md).

**Symptom.** With the established namespaces down and the gateways restarted, an erased directory registered an empty namespace and served as a new cluster
until an established namespace returned.

**Cause.** Gateways and coordinators remembered their directory only in memory.

**Fix.** Their [`witness` file](bug-rolled-back-disks-serve-older-data.md) now records it. An empty directory registers no namespace while such a node runs, and names the node.

**What cannot be fixed.** If every running node is erased or new, their disks equal those of a new cluster, which must serve. Only an explicit command
that initializes a cluster could tell the two apart, and every deployment would have to add it. A gateway that starts after the first registration does not
stop the directory, because one reused disk could then stop a healthy cluster. The directory still stops when an established namespace returns.

**Tests.** `ErasedClusterTest`. `ErasedDirectoryAloneTest` is expected to fail.

**Cost.** A new cluster on old hosts needs empty data directories for its gateways and coordinators too.

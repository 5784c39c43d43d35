# An erased directory made the API deny a running voter

**Found by.** An independent test by a model.

**Symptom.** With the directory erased, `node replace`, `node remove` and `force-recover` answered 404 for a voter. `node remove` took that as success and
stopped the node, which stayed a member, so the next restart in its group waited for ever. The [failed promise check](../fault-runs.md) fits this.

**Cause.** An erased directory answers the cluster view, which its rebuild needs, with no namespaces. The node routes took that absence as a fact.
The existing check for a reported loss did not cover the time before a namespace has reported.

**Fix.** `DirectoryClient.getCompleteClusterView` throws unless the directory serves. The node, namespace, rebalance and coordinator routes and drain planning use it.
`Topology` keeps the namespaces of the last complete view, so a known member can be replaced or forced as it can while the directory is down.
`node replace` also waits for the directory to list the new node, so that a following command finds it.

**Test.** `DirectoryRebuildTest.erasedDirectoryDeniesNoMember`, and two cases of `DirectoryClusterTest`.

**Cost.** `node list` is refused while the directory is lost, where it used to omit every storage node.

# A rebuilt directory forgot a cut-off gateway

**Found by** an independent test by a model.

**Symptom.** A gateway and a namespace were cut off together, and the directory was erased and rebuilt. `declare-lost` succeeded without that gateway,
and both copies acknowledged pushes.

**Cause.** The namespaces' backup of the directory did not list the gateways. A gateway also began to serve before its first heartbeat had registered
it.

**Fix.** The backup lists the registered gateways, and a rebuild restores them. A gateway registers, which updates the backup in the available
namespaces, and then reads the topology, before it accepts a token.

`directory rebuild --lost-namespace` itself still does not wait for gateways: a lost directory cannot record that one has stopped. No copy replaces
the lost one until `declare-lost`, which does wait. A backup that 0.2.0 wrote lists no gateway.

**Tests.** `RebuildWithLostNamespaceTest`.
It fails if the rebuild does not restore the gateways: `declare-lost` succeeds.

**Cost.** A field in the backup, and one directory write and one more topology read at a gateway's start. Not measured.

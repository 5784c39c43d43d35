# declare-lost-misses-unknown-gateway

**Found by** a model's review; it was a documented limit.

**Symptom.** A namespace and a gateway keep running behind a partition. An operator removes the gateway and declares the namespace lost. The gateway still acknowledges pushes, which are lost.
A directory that was rebuilt from a backup of 0.2.0 can lack such a gateway too.

**Cause.** The declaration waits only for the gateways that the directory has registered.

**Open.** No message crosses the partition, so the gateway and the members cannot tell it from an outage of the directory, during which they must keep serving.
A lease would stop them in both cases; [lost-groups.md](../lost-groups.md#members-that-are-only-cut-off) has the options. Without `node remove`, one destroyed gateway would prevent every declaration.

**Test.** `RemovedGatewayTest` is expected to fail. It does not cover the backup of 0.2.0.

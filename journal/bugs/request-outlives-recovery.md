# A create or a purge takes effect after the reconciliation

**Found by** the simulator, in about one seed of 1,000 with several recoveries each. **Open.**

**Symptom.** Three forms. A duplicate `Create` reaches a namespace that has lost the first one and the move that followed, and a gateway with the first route writes to the empty copy.
A coordinator reports a `Purge` that the namespace has lost since, so a resource that works again leaves the directory. A sweep purges a resource after the directory
has lost its closed hint, and crashes, so the name stays taken. No copy with a later write is deleted.

**Cause.** A request does not name the history in which its sender read its evidence, and [the reconciliation](../reconciliation.md) runs once.

**Why it stays.** Each needs a request that is in flight from before the lost entries until after an operator's recovery. The runbook stops the coordinators for `node rebuild-group`.
A fix would add the history id to `Create`, `Purge` and `RecordDeleted`, and was not tried.

**Tests.** Two cases of `NamespaceReconcilerTest` are expected to fail.

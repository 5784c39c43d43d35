# A create or a purge takes effect after the reconciliation

**Found by** the simulator, in about one seed of 1,000 with several recoveries each.

**Symptom.** Three forms. A duplicate `Create` reaches a namespace that has lost the first one and the move that followed, and a gateway with the first route writes to the empty copy.
A coordinator reports a `Purge` that the namespace has lost since, so a resource that works again leaves the directory. A sweep purges a resource after the directory
has lost its closed hint, and crashes, so the name stays taken. No copy with a later write is deleted.

**Cause.** A request did not name the history in which its sender had read its evidence, and [the reconciliation](../reconciliation.md) runs once.

**Fix.** A namespace logs a history number with its `SealCheck`, and its leader's heartbeats register that in the directory.

| Request | Carries | From | Rejected by |
|---|---|---|---|
| `Create` | The namespace's number | The result of `ReserveName`. If the directory lags, the gateway takes it from the rejection, and reads the reservation again | The namespace |
| `RecordDeleted` of a purge | The namespace's number | The purged record, which gets the present number whenever it is read | The directory |
| `Purge` | The directory's epoch floor, which each of its recoveries raises | The result of the `SetClosed` that precedes it, now for volumes too | The namespace |

Until the directory has the new number, the namespace holds the copies that it lists as closed, since only those can have been purged.
Waiting with the whole group was rejected: it adds a heartbeat to every recovery. So was a number that is stored at the `Purge`: a purge that survives a recovery could never be recorded.

Once the simulator no longer excluded these cases, seed 350 showed another: ending a listed move released the hold of a copy whose purge the directory had recorded. One function now decides every release.

**What remains.** A process of 0.3.0 sends no number, and is not checked. See also [delayed-purge-report-unlists-copy](delayed-purge-report-unlists-copy.md).

**Tests.** Five cases of `NamespaceReconcilerTest`, `LostCreateTest`, and the simulator.

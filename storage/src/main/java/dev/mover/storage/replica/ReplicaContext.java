package dev.mover.storage.replica;

import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceSpec;
import dev.mover.storage.spi.PayloadFiles;
import dev.mover.storage.spi.ResourceStore;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * What the replicas of one node share.
 *
 * @param memberReadiness whether the member has redone its log
 * @param openReplicas the replicas whose store is open
 * @param faultyReplicas the replicas that have a fault
 * @param rewrittenReplicas the replicas that a restore or a repair has locked
 */
record ReplicaContext(
    ReplicaLayout layout,
    Map<ResourceKind, ResourceStore> stores,
    IncompleteMarkers incompleteMarkers,
    ChangeLog log,
    PayloadFiles payloads,
    DiskSpace diskSpace,
    BooleanSupplier memberReadiness,
    Set<Replica> openReplicas,
    Set<Replica> faultyReplicas,
    Set<Replica> rewrittenReplicas) {
  ResourceStore getStore(ResourceSpec spec) {
    return Objects.requireNonNull(
        stores.get(spec.getKind()), () -> "no store for kind " + spec.getKind());
  }
}

package dev.mover.storage.state;

import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.namespace.Copies;
import dev.mover.rpc.service.GroupMethods;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaSet;
import dev.mover.storage.replica.ReplicaUnavailableException;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;

/** Finds the current and verified copies of which this member has no complete replica. */
final class MissingReplicas {
  private static final int CONCURRENCY = 4;

  private final ReplicaSet replicas;

  MissingReplicas(ReplicaSet replicas) {
    this.replicas = replicas;
  }

  /** Returns the lowest of their ids. Each is repaired in the background. */
  synchronized List<String> listCopyIds() throws IOException {
    Set<String> ids = new ConcurrentSkipListSet<>();
    ParallelTasks.runAll(
        replicas.getReplicas(),
        CONCURRENCY,
        replica -> {
          if (isRequired(replica.getRecord()) && !isComplete(replica)) {
            ids.add(Copies.formatId(replica.getId()));
          }
        });
    return ids.stream().limit(GroupMethods.MAX_MISSING_ITEM_COUNT).toList();
  }

  /** Returns whether one of them awaits the end of its first repair. */
  boolean hasPendingRepair() {
    return replicas.getFaultyReplicas().stream()
        .anyMatch(replica -> isRequired(replica.getRecord()) && replica.isRepairPending());
  }

  private static boolean isRequired(CopyRecord record) {
    return Copies.isCurrent(record) || Copies.isVerified(record);
  }

  /** Opening a replica detects its fault, which also starts the repair. */
  private static boolean isComplete(Replica replica) {
    if (replica.getFlushedVersion() >= replica.getRecord().getVersion()) {
      return replica.getFault().isEmpty();
    }
    try (var _ = replica.acquireHandle()) {
      return replica.getFault().isEmpty();
    } catch (ReplicaUnavailableException e) {
      return false;
    }
  }
}

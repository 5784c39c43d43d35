package dev.mover.storage.state;

import dev.mover.protocol.CopyCheckpoint;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaSet;
import java.util.List;
import java.util.OptionalLong;

/**
 * Keeps the replicas' sizes in checkpoints, so that a drain of a restarted member need not open
 * every replica. A replica that changes after a checkpoint is opened when the log is replayed.
 */
final class ReplicaSizes {
  private ReplicaSizes() {}

  static List<CopyCheckpoint> addSizes(List<CopyCheckpoint> copies, ReplicaSet replicas) {
    return copies.stream().map(copy -> addSize(copy, replicas)).toList();
  }

  static void restoreSizes(List<CopyCheckpoint> copies, ReplicaSet replicas) {
    for (CopyCheckpoint copy : copies) {
      if (copy.hasSizeBytes()) {
        replicas
            .findReplica(copy.getRecord().getId())
            .ifPresent(replica -> replica.setKnownSizeBytes(copy.getSizeBytes()));
      }
    }
  }

  private static CopyCheckpoint addSize(CopyCheckpoint copy, ReplicaSet replicas) {
    OptionalLong sizeBytes =
        replicas
            .findReplica(copy.getRecord().getId())
            .map(Replica::findKnownSizeBytes)
            .orElse(OptionalLong.empty());
    // An empty replica may be one whose restore has not finished.
    return sizeBytes.orElse(0) > 0
        ? copy.toBuilder().setSizeBytes(sizeBytes.getAsLong()).build()
        : copy;
  }
}

package dev.mover.storage.state;

import com.google.common.collect.Lists;
import dev.mover.protocol.CopyCheckpoint;
import dev.mover.protocol.Digest;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaSet;
import dev.mover.storage.spi.VersionedDigest;
import java.util.List;

/**
 * Keeps the replicas' sizes and digests in checkpoints, so that a restarted leader need not open
 * every replica to list and to move it. A replica that changes after a checkpoint is opened when
 * the log is replayed.
 */
final class ReplicaSummaries {
  private ReplicaSummaries() {}

  /** Returns a view, which reads each summary when its element is read. */
  static List<CopyCheckpoint> addSummaries(List<CopyCheckpoint> copies, ReplicaSet replicas) {
    return Lists.transform(
        copies,
        copy ->
            replicas
                .findReplica(copy.getRecord().getId())
                .map(replica -> addSummary(copy, replica))
                .orElse(copy));
  }

  static void loadSummaries(List<CopyCheckpoint> copies, ReplicaSet replicas) {
    for (CopyCheckpoint copy : copies) {
      replicas
          .findReplica(copy.getRecord().getId())
          .ifPresent(replica -> loadSummary(copy, replica));
    }
  }

  private static CopyCheckpoint addSummary(CopyCheckpoint copy, Replica replica) {
    long sizeBytes = replica.findKnownSizeBytes().orElse(0);
    // An empty replica may be one whose restore has not finished.
    if (sizeBytes == 0) {
      return copy;
    }
    CopyCheckpoint.Builder summarized = copy.toBuilder().setSizeBytes(sizeBytes);
    replica
        .findKnownDigest()
        .filter(known -> known.version() == copy.getRecord().getVersion())
        .ifPresent(known -> summarized.setDigest(known.digest().toBytes()));
    return summarized.build();
  }

  /** A checkpoint from another member may belong to a history that has reused the version. */
  private static void loadSummary(CopyCheckpoint copy, Replica replica) {
    if (copy.hasSizeBytes()) {
      replica.setKnownSizeBytes(copy.getSizeBytes());
    }
    replica.setKnownDigest(
        copy.getDigest().isEmpty()
            ? null
            : new VersionedDigest(
                copy.getRecord().getVersion(), Digest.fromBytes(copy.getDigest())));
  }
}

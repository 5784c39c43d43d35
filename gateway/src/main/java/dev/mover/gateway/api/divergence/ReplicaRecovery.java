package dev.mover.gateway.api.divergence;

import dev.mover.protocol.ReplicaReport;
import java.io.IOException;
import java.util.Optional;

/** Compares and saves the replicas of one {@link DivergedCopy}, for one kind of resource. */
interface ReplicaRecovery {
  /** Where the content of the replica on {@code node} was saved: a ref prefix or a volume name. */
  record SavedView(String node, String savedAs) {}

  /** Returns what the replicas are compared with. */
  String describeBaseline();

  void compareReplica(ReplicaReport replica, DiffView.Builder diff) throws IOException;

  /** Returns once the differences are committed, or empty if there is nothing to save. */
  Optional<SavedView> saveReplica(ReplicaReport replica) throws IOException;
}

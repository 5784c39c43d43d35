package dev.mover.storage.transfer;

import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.leader.LeaderTracker;
import dev.mover.protocol.namespace.Copies;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaUnavailableException;
import java.io.IOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Only the leader serves a copy, so a leader whose repair fails or takes long lets another member
 * lead. The target has no repair of its own, so the leadership cannot alternate between two
 * members.
 */
final class RepairHandover {
  private static final Logger LOG = LoggerFactory.getLogger(RepairHandover.class);
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(1);

  private final NamespaceGroup group;

  RepairHandover(NamespaceGroup group) {
    this.group = group;
  }

  /** An interrupted restore leaves even a replica that was only damaged unable to serve. */
  void transferLeadershipIfUnavailable(Replica replica) {
    try {
      if (mustServe(replica)) {
        replica.acquireHandle().close();
      }
    } catch (ReplicaUnavailableException e) {
      transferLeadership(replica);
    }
  }

  void transferLeadership(Replica replica) {
    for (NodeAddress peer : group.getPeers()) {
      try {
        if (mustServe(replica)
            && LeaderTracker.isHealthy(group.fetchReport(peer, REPORT_TIMEOUT))) {
          group.getLog().transferLeadership(peer.getNodeId());
          LOG.info("Node {} leads during the repair of {}", peer.getNodeId(), replica.getPath());
          return;
        }
      } catch (IOException e) {
        LOG.debug("Cannot transfer leadership to node {}", peer.getNodeId(), e);
      }
    }
  }

  private boolean mustServe(Replica replica) {
    return Copies.isCurrent(replica.getRecord()) && group.getStatus().leader();
  }
}

package dev.mover.storage.transfer;

import dev.mover.protocol.CopyId;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.StorageReport;
import dev.mover.protocol.leader.LeaderTracker;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaSet;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Only the leader serves a copy, so a leader that lacks the replica of a current copy lets another
 * member lead, whether it awaits a repair or the restore of a move that has switched without it.
 *
 * <p>The target is a member that lacks nothing, so the leadership stays there. If there is none,
 * and clients wait, it is a member that has one of the replicas that they wait for. The members
 * then take turns, each for {@link #REPAIR_TIMEOUT}. One thread calls {@link #checkReplicas}.
 */
public final class RepairHandover {
  /** A replica that clients request gets one such interval to become available. */
  public static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

  private static final Logger LOG = LoggerFactory.getLogger(RepairHandover.class);
  private static final Duration REPAIR_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(1);

  private final NamespaceGroup group;
  private final ReplicaSet replicas;

  /** Has the first of the consecutive checks that found each replica unavailable on a leader. */
  private Map<Replica, Long> startNanosByReplica = Map.of();

  public RepairHandover(NamespaceGroup group, ReplicaSet replicas) {
    this.group = group;
    this.replicas = replicas;
  }

  public void checkReplicas() throws IOException {
    long nowNanos = System.nanoTime();
    Map<Replica, Long> previous = startNanosByReplica;
    startNanosByReplica = new HashMap<>();
    if (!group.getStatus().leader()) {
      return;
    }
    boolean needsHandover = false;
    List<CopyId> starvedIds = new ArrayList<>();
    for (Replica replica : replicas.listUnavailableReplicas()) {
      long startNanos = previous.getOrDefault(replica, nowNanos);
      startNanosByReplica.put(replica, startNanos);
      boolean isOverdue = nowNanos - startNanos >= REPAIR_TIMEOUT.toNanos();
      boolean isRequested =
          previous.containsKey(replica)
              && replica.getRequestRate().hasRequestAfter(nowNanos - REPAIR_TIMEOUT.toNanos());
      needsHandover |= isOverdue || isRequested;
      if (isOverdue && isRequested) {
        starvedIds.add(replica.getId());
      }
    }
    Optional<StorageReport> target = needsHandover ? selectTarget(starvedIds) : Optional.empty();
    if (target.isPresent()) {
      group.getLog().transferLeadership(target.get().getNodeId());
      LOG.info(
          "Node {} leads, because this node lacks {} replicas, such as {}",
          target.get().getNodeId(),
          startNanosByReplica.size(),
          startNanosByReplica.keySet().iterator().next().getPath());
      startNanosByReplica = Map.of();
    }
  }

  /** The order is random, so that two members cannot take turns without the third. */
  private Optional<StorageReport> selectTarget(List<CopyId> starvedIds) {
    List<NodeAddress> peers = new ArrayList<>(group.getPeers());
    Collections.shuffle(peers);
    Optional<StorageReport> incompleteTarget = Optional.empty();
    for (NodeAddress peer : peers) {
      try {
        StorageReport report = group.fetchReport(peer, REPORT_TIMEOUT);
        if (LeaderTracker.isHealthy(report)) {
          return Optional.of(report);
        } else if (group.getStatus().featureLevel() >= FeatureLevel.RELEASE_0_4
            && starvedIds.stream().anyMatch(id -> LeaderTracker.canServe(report, id))) {
          incompleteTarget = Optional.of(report);
        }
      } catch (IOException e) {
        LOG.debug("Cannot fetch the report of node {}", peer.getNodeId(), e);
      }
    }
    return incompleteTarget;
  }
}

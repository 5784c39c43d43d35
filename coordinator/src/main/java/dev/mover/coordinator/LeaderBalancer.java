package dev.mover.coordinator;

import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.HandoverRequest;
import dev.mover.protocol.leader.LeaderPlanner.Group;
import dev.mover.protocol.leader.LeaderPlanner.Handover;
import dev.mover.protocol.leader.LeaderTracker;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.service.NodeMetrics;
import dev.mover.rpc.service.StorageMethods;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Performs the handovers that the {@link LeaderTracker} plans, on one of the coordinators. Each
 * names the term that it ends, so a second coordinator cannot repeat it.
 */
final class LeaderBalancer {
  /** Longer than the interval of the storage nodes' reports. */
  static final Duration ROUND_INTERVAL = Duration.ofSeconds(2);

  private static final Logger LOG = LoggerFactory.getLogger(LeaderBalancer.class);
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(8);
  private static final String OWNERSHIP_KEY = "leaders";

  private final String nodeId;
  private final ClusterAccess cluster;
  private final Duration stabilityPeriod;
  private final AtomicLong handoverCount = new AtomicLong();
  private final AtomicLong failureCount = new AtomicLong();
  private LeaderTracker tracker;

  LeaderBalancer(String nodeId, ClusterAccess cluster, Duration stabilityPeriod) {
    this.nodeId = nodeId;
    this.cluster = cluster;
    this.stabilityPeriod = stabilityPeriod;
    tracker = new LeaderTracker(stabilityPeriod);
  }

  /** One thread calls this periodically. */
  void runRound() throws IOException {
    if (!cluster.getOwnership(nodeId).ownsKey(OWNERSHIP_KEY)) {
      tracker = new LeaderTracker(stabilityPeriod);
      return;
    }
    Set<String> drainingNamespaces = listDrainingNamespaces();
    for (List<Handover> chain :
        tracker.planRound(
            cluster.directory().getClusterView().getNamespacesList(),
            drainingNamespaces,
            getNowMillis())) {
      for (Handover handover : chain) {
        boolean succeeded = tryHandover(handover);
        (succeeded ? handoverCount : failureCount).incrementAndGet();
        tracker.recordAttempt(handover, succeeded, getNowMillis());
        if (!succeeded) {
          // The remaining chains were planned for the loads that this one would have left.
          return;
        }
      }
    }
  }

  void addMetrics(NodeMetrics metrics) {
    metrics.addSample(
        "coordinator.leader.handovers.total",
        "Leaders moved to balance the hosts or to replace a slow one",
        handoverCount.get());
    metrics.addSample(
        "coordinator.leader.handover.failures.total",
        "Handovers that were refused or failed",
        failureCount.get());
  }

  private Set<String> listDrainingNamespaces() throws IOException {
    Set<String> namespaces = new HashSet<>();
    cluster.forEachPage(
        DirectoryQuery.newBuilder().setTable(DirectoryQuery.Table.DRAINS),
        page ->
            page.getDrainsList().stream()
                .filter(drain -> drain.getState() == DrainRecord.State.RUNNING)
                .forEach(drain -> namespaces.add(drain.getNamespace())));
    return namespaces;
  }

  private boolean tryHandover(Handover handover) {
    Group group = handover.group();
    String description =
        "the leadership of %s from %s%s to %s"
            .formatted(
                group.namespace(),
                group.isLeaderSlow() ? "the slow member " : "",
                group.leader().nodeId(),
                handover.target().nodeId());
    try {
      cluster
          .topology()
          .getClient(group.namespace())
          .getRpcClient()
          .call(
              group.leader().address(),
              StorageMethods.HAND_OVER_LEADERSHIP,
              HandoverRequest.newBuilder()
                  .setTerm(group.term())
                  .setTargetNodeId(handover.target().nodeId())
                  .setLeaderIsSlow(group.isLeaderSlow())
                  .build(),
              HANDOVER_TIMEOUT);
      LOG.info("Moved {}", description);
      return true;
    } catch (RpcException e) {
      LOG.info("Cannot move {}: {}", description, e.getMessage());
      return false;
    }
  }

  private static long getNowMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}

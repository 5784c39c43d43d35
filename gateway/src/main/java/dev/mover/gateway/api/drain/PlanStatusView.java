package dev.mover.gateway.api.drain;

import com.google.common.collect.Sets;
import com.google.common.net.HostAndPort;
import dev.mover.protocol.ClusterView;
import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.plan.DrainStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The JSON form of several drains.
 *
 * @param state the first of FAILED, RUNNING, PAUSED, CANCELLED and COMPLETED that a drain has
 * @param estimatedRemainingMillis null unless a drain is running, and none that has resources is
 *     blocked
 * @param safeToSwitchOff every one of the namespaces is EMPTY
 * @param emptyNodes the members of the EMPTY namespaces
 * @param emptyHosts the hosts that run only such nodes, and so can be switched off
 * @param uncheckedNodes the former members, whose disks may still hold data
 */
record PlanStatusView(
    DrainRecord.State state,
    long totalCount,
    long remainingCount,
    long movedCount,
    long failedCount,
    long movedBytes,
    long plannedBytes,
    long bytesPerSecond,
    @Nullable Long estimatedRemainingMillis,
    boolean safeToSwitchOff,
    List<String> emptyNodes,
    List<String> emptyHosts,
    List<String> uncheckedNodes,
    List<DrainView> drains) {
  private static final List<DrainRecord.State> STATE_PRECEDENCE =
      List.of(
          DrainRecord.State.FAILED,
          DrainRecord.State.RUNNING,
          DrainRecord.State.PAUSED,
          DrainRecord.State.CANCELLED,
          DrainRecord.State.COMPLETED);

  static PlanStatusView from(
      List<DrainView> drains,
      ClusterView cluster,
      List<NamespaceRecord> withUncheckedNodes,
      long plannedMillis) {
    Set<String> emptyNames =
        drains.stream()
            .filter(drain -> drain.status().safeToSwitchOff())
            .map(DrainView::namespace)
            .collect(Collectors.toSet());
    List<NodeAddress> emptyNodes = new ArrayList<>();
    List<NodeAddress> otherNodes = new ArrayList<>(cluster.getDirectoryMembersList());
    cluster.getCoordinatorsList().forEach(heartbeat -> otherNodes.add(heartbeat.getNode()));
    cluster.getSparesList().forEach(heartbeat -> otherNodes.add(heartbeat.getNode()));
    List<String> uncheckedNodes = new ArrayList<>();
    for (NamespaceRecord namespace : withUncheckedNodes) {
      otherNodes.addAll(namespace.getUncheckedNodesList());
      if (drains.stream().anyMatch(drain -> drain.namespace().equals(namespace.getName()))) {
        namespace.getUncheckedNodesList().forEach(node -> uncheckedNodes.add(node.getNodeId()));
      }
    }
    cluster.getGatewaysList().forEach(heartbeat -> otherNodes.add(heartbeat.getNode()));
    for (NamespaceStatus status : cluster.getNamespacesList()) {
      NamespaceRecord namespace = status.getRecord();
      (emptyNames.contains(namespace.getName()) ? emptyNodes : otherNodes)
          .addAll(namespace.getMembersList());
    }
    return new PlanStatusView(
        drains.stream()
            .map(DrainView::state)
            .min(Comparator.comparingInt(STATE_PRECEDENCE::indexOf))
            .orElse(DrainRecord.State.COMPLETED),
        drains.stream().mapToLong(DrainView::totalCount).sum(),
        drains.stream().mapToLong(DrainView::remainingCount).sum(),
        drains.stream().mapToLong(DrainView::movedCount).sum(),
        drains.stream().mapToLong(DrainView::failedCount).sum(),
        drains.stream().mapToLong(DrainView::movedBytes).sum(),
        drains.stream().mapToLong(DrainView::plannedBytes).sum(),
        drains.stream().mapToLong(DrainView::bytesPerSecond).sum(),
        estimateRemainingMillis(drains, plannedMillis),
        !drains.isEmpty() && emptyNames.size() == drains.size(),
        emptyNodes.stream().map(NodeAddress::getNodeId).toList(),
        List.copyOf(Sets.difference(listHosts(emptyNodes), listHosts(otherNodes))),
        uncheckedNodes,
        drains);
  }

  /** A running drain's own estimate has its present speed, but omits the drains after it. */
  private static @Nullable Long estimateRemainingMillis(
      List<DrainView> drains, long plannedMillis) {
    if (plannedMillis == 0
        || drains.stream()
            .anyMatch(
                drain ->
                    drain.remainingCount() > 0
                        && drain.status().verdict() == DrainStatus.Verdict.BLOCKED)) {
      return null;
    }
    return drains.stream()
        .mapToLong(drain -> Objects.requireNonNullElse(drain.estimatedRemainingMillis(), 0L))
        .reduce(Math.ceilDiv(plannedMillis, 1000) * 1000, Math::max);
  }

  private static Set<String> listHosts(List<NodeAddress> nodes) {
    return nodes.stream()
        .map(node -> HostAndPort.fromString(node.getAddress()).getHost())
        .collect(Collectors.toCollection(TreeSet::new));
  }
}

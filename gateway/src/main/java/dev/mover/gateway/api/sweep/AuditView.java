package dev.mover.gateway.api.sweep;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.mover.gateway.api.cluster.PlacementAudit;
import dev.mover.protocol.ClusterView;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.directory.Redundancy;
import dev.mover.protocol.directory.Zones;
import dev.mover.runtime.config.NodeRole;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The JSON form of an audit: a dry run of the sweep, the groups that lack members, and what breaks
 * a placement or zone rule.
 */
record AuditView(
    @JsonUnwrapped SweepView sweep,
    List<GroupView> underReplicated,
    List<PlacementAudit.Violation> placementViolations,
    List<ZoneView> zoneViolations,
    List<DiskView> uncheckedDisks) {
  /** The disk of a former member. */
  record DiskView(String node, String address, String namespace) {}

  record ZoneView(String namespace, String detail) {}

  /** {@code namespace} is null for the directory. */
  record GroupView(
      String role, @Nullable String namespace, int replicaCount, int configuredReplicaCount) {}

  static AuditView from(
      SweepView sweep,
      ClusterView cluster,
      List<PlacementAudit.Violation> violations,
      List<NamespaceRecord> withUncheckedNodes) {
    List<ZoneView> zones = new ArrayList<>();
    List<GroupView> groups = new ArrayList<>();
    describeShortage(NodeRole.DIRECTORY, null, Redundancy.ofReadyDirectoryMembers(cluster))
        .ifPresent(groups::add);
    for (NamespaceStatus status : cluster.getNamespacesList()) {
      describeShortage(
              NodeRole.STORAGE, status.getRecord().getName(), Redundancy.ofReadyMembers(status))
          .ifPresent(groups::add);
      Zones.listConflicts(status.getReportsList())
          .forEach(detail -> zones.add(new ZoneView(status.getRecord().getName(), detail)));
    }
    List<DiskView> disks = new ArrayList<>();
    for (NamespaceRecord namespace : withUncheckedNodes) {
      namespace
          .getUncheckedNodesList()
          .forEach(
              node ->
                  disks.add(
                      new DiskView(node.getNodeId(), node.getAddress(), namespace.getName())));
    }
    return new AuditView(sweep, groups, violations, zones, disks);
  }

  private static Optional<GroupView> describeShortage(
      NodeRole role, @Nullable String namespace, Redundancy redundancy) {
    return redundancy.isFull()
        ? Optional.empty()
        : Optional.of(
            new GroupView(
                role.toString(),
                namespace,
                redundancy.replicaCount(),
                redundancy.configuredReplicaCount()));
  }
}

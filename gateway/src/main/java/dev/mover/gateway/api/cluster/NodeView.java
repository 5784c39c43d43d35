package dev.mover.gateway.api.cluster;

import com.google.common.net.HostAndPort;
import dev.mover.protocol.ClusterView;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.NodeBuild;
import dev.mover.protocol.NodeHeartbeat;
import dev.mover.protocol.StorageReport;
import dev.mover.protocol.directory.Redundancy;
import dev.mover.runtime.config.NodeRole;
import dev.mover.runtime.text.Addresses;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The JSON form of a node, from the heartbeats that the directory's leader has received. A storage
 * node without a namespace is a spare.
 */
public record NodeView(
    String id,
    String role,
    @Nullable String namespace,
    String address,
    boolean leader,
    boolean ready,
    long repairBacklog,
    @Nullable String version,
    @Nullable Integer featureLevel) {
  private NodeView(
      String id,
      String role,
      @Nullable String namespace,
      String address,
      boolean leader,
      boolean ready,
      long repairBacklog) {
    this(id, role, namespace, address, leader, ready, repairBacklog, null, null);
  }

  private NodeView withBuild(@Nullable NodeBuild build) {
    return build == null
        ? this
        : new NodeView(
            id,
            role,
            namespace,
            address,
            leader,
            ready,
            repairBacklog,
            build.getVersion(),
            build.getFeatureLevel());
  }

  NodeView withStatus(boolean isLeader, boolean isReady) {
    return new NodeView(
        id, role, namespace, address, isLeader, isReady, repairBacklog, version, featureLevel);
  }

  public static List<NodeView> listNodes(ClusterView cluster) {
    List<NodeView> nodes = new ArrayList<>();
    for (NodeAddress member : cluster.getDirectoryMembersList()) {
      String id = member.getNodeId();
      nodes.add(
          new NodeView(
              id,
              NodeRole.DIRECTORY.toString(),
              null,
              member.getAddress(),
              id.equals(cluster.getDirectoryLeaderId()),
              cluster.getReadyDirectoryMemberIdsList().contains(id),
              0));
    }
    cluster.getNamespacesList().forEach(namespace -> nodes.addAll(listMembers(namespace)));
    for (NodeHeartbeat spare : cluster.getSparesList()) {
      nodes.add(fromHeartbeat(spare.toBuilder().setRole(NodeRole.STORAGE.toString()).build()));
    }
    cluster.getCoordinatorsList().forEach(heartbeat -> nodes.add(fromHeartbeat(heartbeat)));
    cluster.getGatewaysList().forEach(heartbeat -> nodes.add(fromHeartbeat(heartbeat)));
    nodes.replaceAll(node -> node.withBuild(cluster.getBuildsMap().get(node.id())));
    return nodes;
  }

  static List<NodeView> listMembers(NamespaceStatus namespace) {
    return namespace.getRecord().getMembersList().stream()
        .map(member -> fromMember(namespace, member))
        .toList();
  }

  private static NodeView fromMember(NamespaceStatus namespace, NodeAddress member) {
    StorageReport report =
        namespace.getReportsList().stream()
            .filter(candidate -> candidate.getNodeId().equals(member.getNodeId()))
            .findFirst()
            .orElse(StorageReport.getDefaultInstance());
    return new NodeView(
        member.getNodeId(),
        NodeRole.STORAGE.toString(),
        namespace.getRecord().getName(),
        member.getAddress(),
        report.getLeader(),
        Redundancy.isReadyMember(report),
        report.getRepairBacklog());
  }

  private static NodeView fromHeartbeat(NodeHeartbeat heartbeat) {
    NodeAddress node = heartbeat.getNode();
    // A gateway does not listen on its internal port, and its URL may have a wildcard host.
    String address =
        heartbeat.getHttpUrl().isEmpty()
            ? node.getAddress()
            : HostAndPort.fromParts(
                    Addresses.parse(node.getAddress()).getHost(),
                    URI.create(heartbeat.getHttpUrl()).getPort())
                .toString();
    return new NodeView(node.getNodeId(), heartbeat.getRole(), null, address, false, true, 0);
  }
}

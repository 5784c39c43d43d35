package dev.mover.directory;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.mover.protocol.IncarnationVerdict;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.NodeBuild;
import dev.mover.protocol.NodeHeartbeat;
import dev.mover.protocol.StorageReport;
import dev.mover.protocol.directory.Namespaces;
import dev.mover.runtime.config.NodeRole;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The latest heartbeat of each live node. It is not replicated, and no guard uses it. */
final class HeartbeatRegistry {
  static final Duration HEARTBEAT_TTL = Duration.ofSeconds(6);
  private static final int MAX_NODE_COUNT = 100_000;

  private final Cache<List<String>, NodeHeartbeat> heartbeats;
  private final Cache<String, String> directoryUserIds;

  HeartbeatRegistry(Ticker ticker) {
    heartbeats =
        CacheBuilder.newBuilder()
            .ticker(ticker)
            .expireAfterWrite(HEARTBEAT_TTL)
            .maximumSize(MAX_NODE_COUNT)
            .build();
    directoryUserIds =
        CacheBuilder.newBuilder()
            .ticker(ticker)
            .expireAfterWrite(HEARTBEAT_TTL)
            .maximumSize(MAX_NODE_COUNT)
            .build();
  }

  /** Records a node outside any group whose disk remembers a directory that had namespaces. */
  void recordDirectoryUser(String nodeId) {
    directoryUserIds.put(nodeId, nodeId);
  }

  Optional<String> findDirectoryUser() {
    return directoryUserIds.asMap().keySet().stream().findFirst();
  }

  void recordHeartbeat(NodeHeartbeat heartbeat) {
    heartbeats.put(
        List.of(
            heartbeat.getRole(),
            heartbeat.getStorage().getNamespace(),
            heartbeat.getNode().getNodeId()),
        heartbeat);
  }

  /** Returns the live nodes of {@code role} by node id. */
  List<NodeHeartbeat> listNodes(NodeRole role) {
    return listNodes(role.toString());
  }

  List<NodeHeartbeat> listNodes(String role) {
    return heartbeats.asMap().values().stream()
        .filter(heartbeat -> heartbeat.getRole().equals(role))
        .sorted(Comparator.comparing(heartbeat -> heartbeat.getNode().getNodeId()))
        .toList();
  }

  /**
   * Returns the spares that none of {@code namespaces} uses. One of them has a namespace if a
   * recovery of the directory has lost its assignment.
   */
  List<NodeHeartbeat> listSpares(List<NamespaceRecord> namespaces) {
    Map<String, NodeHeartbeat> sparesById = new TreeMap<>();
    listNodes(SpareNode.HEARTBEAT_ROLE)
        .forEach(spare -> sparesById.put(spare.getNode().getNodeId(), spare));
    for (NodeHeartbeat heartbeat : listNodes(NodeRole.STORAGE)) {
      NodeAddress node =
          heartbeat.getNode().toBuilder()
              .setAddress(heartbeat.getStorage().getUnusedSpareAddress())
              .build();
      // A replacement that has ended without its spare lists that as unchecked.
      if (!node.getAddress().isEmpty()
          && namespaces.stream()
              .noneMatch(namespace -> namespace.getUncheckedNodesList().contains(node))) {
        sparesById.put(node.getNodeId(), heartbeat.toBuilder().setNode(node).build());
      }
    }
    sparesById
        .keySet()
        .removeIf(
            id -> namespaces.stream().anyMatch(namespace -> Namespaces.usesNode(namespace, id)));
    return List.copyOf(sparesById.values());
  }

  /** Returns the build of each live node, by node id. */
  Map<String, NodeBuild> listBuilds() {
    Map<String, NodeBuild> builds = new HashMap<>();
    for (NodeHeartbeat heartbeat : heartbeats.asMap().values()) {
      builds.put(
          heartbeat.getNode().getNodeId(),
          NodeBuild.newBuilder()
              .setVersion(heartbeat.getVersion())
              .setFeatureLevel(heartbeat.getFeatureLevel())
              .build());
    }
    return builds;
  }

  List<NodeHeartbeat> listAllNodes() {
    return List.copyOf(heartbeats.asMap().values());
  }

  /** Leaves out the reports of every incarnation but the recorded one. */
  NamespaceStatus getStatus(NamespaceRecord namespace) {
    List<StorageReport> allReports =
        namespace.getMembersList().stream()
            .map(
                member ->
                    List.of(NodeRole.STORAGE.toString(), namespace.getName(), member.getNodeId()))
            .flatMap(key -> Stream.ofNullable(heartbeats.getIfPresent(key)))
            .map(NodeHeartbeat::getStorage)
            .toList();
    List<StorageReport> reports =
        allReports.stream().filter(report -> Namespaces.isFromMember(namespace, report)).toList();
    boolean isReplaced =
        reports.isEmpty()
            && allReports.stream()
                .anyMatch(report -> report.getVerdict() == IncarnationVerdict.REFUSED);
    StorageReport fullest =
        reports.stream()
            .min(Comparator.comparingLong(StorageReport::getFreeBytes))
            .orElse(StorageReport.getDefaultInstance());
    return NamespaceStatus.newBuilder()
        .setRecord(namespace)
        .setLost(Namespaces.isLost(namespace) || isReplaced)
        .setAvailable(
            namespace.getCondition() == NamespaceRecord.Condition.NORMAL
                && reports.stream().anyMatch(StorageReport::getLeader))
        .setFreeBytes(fullest.getFreeBytes())
        .setCapacityBytes(fullest.getCapacityBytes())
        .setWritesPerSecond(
            reports.stream().mapToDouble(StorageReport::getWritesPerSecond).max().orElse(0))
        .addAllReports(reports)
        .build();
  }
}

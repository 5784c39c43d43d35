package dev.mover.directory;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.mover.protocol.IncarnationVerdict;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceStatus;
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

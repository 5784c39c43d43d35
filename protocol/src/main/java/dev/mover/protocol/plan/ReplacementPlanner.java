package dev.mover.protocol.plan;

import dev.mover.protocol.ClusterView;
import dev.mover.protocol.DirectoryCommand.BeginReplacement;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.NodeHeartbeat;
import dev.mover.protocol.StorageReport;
import dev.mover.protocol.directory.Namespaces;
import dev.mover.protocol.directory.Zones;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Decides which dead member a spare replaces. A node is silent while the directory has no heartbeat
 * of it. Its time counts only while this planner observes the cluster and the rest of its group
 * runs, so the end of an outage starts no replacement. Not thread-safe.
 */
public final class ReplacementPlanner {
  public static final int GROUP_SIZE = 3;

  /** After a longer time without a view, a node may have run and stopped again. */
  private static final long MAX_VIEW_INTERVAL_MILLIS = 60_000;

  // More silent members than both of these indicate a partition or a lost zone, not failed
  // machines.
  private static final int MAX_SILENT_COUNT = 3;
  private static final double MAX_SILENT_FRACTION = 0.1;

  /** A member that has been silent for too long, and the spare for it, if one is suitable. */
  public record Failure(
      NamespaceStatus namespace, NodeAddress member, Optional<NodeAddress> spare) {}

  private final Duration replaceAfter;
  private final int maxCount;
  private Map<String, Long> silentSinceMillisById = Map.of();
  private ClusterView view = ClusterView.getDefaultInstance();
  private long viewTimeMillis;

  public ReplacementPlanner(Duration replaceAfter, int maxCount) {
    this.replaceAfter = replaceAfter;
    this.maxCount = maxCount;
  }

  /** {@code nowMillis} is monotonic. */
  public void acceptView(ClusterView latest, long nowMillis) {
    Map<String, Long> previous =
        nowMillis - viewTimeMillis > MAX_VIEW_INTERVAL_MILLIS ? Map.of() : silentSinceMillisById;
    view = latest;
    viewTimeMillis = nowMillis;
    silentSinceMillisById = new HashMap<>();
    for (NamespaceStatus status : view.getNamespacesList()) {
      List<NodeAddress> nodes = new ArrayList<>();
      if (status.getRecord().hasReplacement()) {
        nodes.add(status.getRecord().getReplacement().getSpare());
      } else if (status.getReportsCount() == GROUP_SIZE - 1) {
        nodes.addAll(status.getRecord().getMembersList());
      }
      nodes.stream()
          .filter(this::isSilent)
          .forEach(
              node ->
                  silentSinceMillisById.put(
                      node.getNodeId(), previous.getOrDefault(node.getNodeId(), nowMillis)));
    }
  }

  public boolean isDead(NodeAddress node) {
    Long sinceMillis = silentSinceMillisById.get(node.getNodeId());
    return sinceMillis != null && viewTimeMillis - sinceMillis >= replaceAfter.toMillis();
  }

  /** Returns whether so many members are silent that no replacement begins. */
  public boolean isOutageWidespread() {
    List<NodeAddress> members =
        view.getNamespacesList().stream()
            .map(NamespaceStatus::getRecord)
            .filter(ReplacementPlanner::needsMembers)
            .flatMap(namespace -> namespace.getMembersList().stream())
            .toList();
    return members.stream().filter(this::isSilent).count()
        > Math.max(MAX_SILENT_COUNT, MAX_SILENT_FRACTION * members.size());
  }

  /** Returns the dead members of groups with a healthy majority, each with another spare. */
  public List<Failure> listFailures() {
    List<NodeHeartbeat> spares = new ArrayList<>(view.getSparesList());
    // A spare that has a namespace can serve no other, so it goes first.
    spares.sort(
        Comparator.comparing((NodeHeartbeat spare) -> spare.getStorage().getNamespace().isEmpty())
            .thenComparingLong(spare -> spare.getStorage().getCapacityBytes()));
    List<Failure> failures = new ArrayList<>();
    for (NamespaceStatus status : view.getNamespacesList()) {
      for (NodeAddress member : status.getRecord().getMembersList()) {
        if (isDead(member) && isRepairable(status)) {
          Optional<NodeHeartbeat> spare =
              spares.stream()
                  .filter(candidate -> isSuitable(candidate, status, member))
                  .findFirst();
          spare.ifPresent(spares::remove);
          failures.add(new Failure(status, member, spare.map(NodeHeartbeat::getNode)));
        }
      }
    }
    return failures;
  }

  /**
   * Returns empty if there is no spare, or the limit is reached. A replacement in a group without a
   * leader copies nothing, and so does not count.
   */
  public Optional<BeginReplacement> createCommand(Failure failure) {
    List<NamespaceStatus> replacing =
        view.getNamespacesList().stream()
            .filter(status -> status.getRecord().hasReplacement())
            .toList();
    long idleCount = replacing.stream().filter(status -> !status.getAvailable()).count();
    return failure
        .spare()
        .filter(_ -> replacing.size() < maxCount + idleCount)
        .map(
            spare ->
                BeginReplacement.newBuilder()
                    .setNamespace(failure.namespace().getRecord().getName())
                    .setReplacement(
                        NamespaceRecord.Replacement.newBuilder()
                            .setOldNodeId(failure.member().getNodeId())
                            .setSpare(spare))
                    .setMaxCount(Math.toIntExact(maxCount + idleCount))
                    .build());
  }

  private boolean isSilent(NodeAddress node) {
    return !view.containsBuilds(node.getNodeId());
  }

  /** The machines of a namespace that a drain has emptied may be switched off. */
  private static boolean needsMembers(NamespaceRecord namespace) {
    return !Namespaces.isVacated(namespace) || namespace.getCopyCount() > 0;
  }

  /** Below feature level 4, no log records a modified replica that the dead member has kept. */
  private static boolean isRepairable(NamespaceStatus status) {
    NamespaceRecord namespace = status.getRecord();
    return status.getAvailable()
        && needsMembers(namespace)
        && !namespace.hasReplacement()
        && namespace.getMembersCount() == GROUP_SIZE
        && status.getReportsList().stream()
            .allMatch(report -> report.getReady() && !report.getLearner())
        && new ClusterHealth(List.of(status))
            .hasFeatureLevel(namespace.getName(), FeatureLevel.RELEASE_0_4);
  }

  private static boolean isSuitable(
      NodeHeartbeat spare, NamespaceStatus status, NodeAddress deadMember) {
    StorageReport report = spare.getStorage();
    Set<String> survivorHosts =
        status.getRecord().getMembersList().stream()
            .filter(member -> !member.equals(deadMember))
            .map(ReplacementPlanner::getHost)
            .collect(Collectors.toSet());
    // Members that share a host belong to a trial on one machine.
    return (survivorHosts.size() == 1 || !survivorHosts.contains(getHost(spare.getNode())))
        && (report.getNamespace().isEmpty()
            || report.getNamespace().equals(status.getRecord().getName()))
        && report.getCapacityBytes() > status.getCapacityBytes() - status.getFreeBytes()
        && Zones.findConflict(status.getReportsList(), deadMember.getNodeId(), report).isEmpty()
        && status.getRecord().getLabelsList().stream()
            .allMatch(label -> matchesLabel(report, status, label));
  }

  /** A label of the namespace binds the spare if it or a member has a label with that key. */
  private static boolean matchesLabel(StorageReport spare, NamespaceStatus status, String label) {
    String key = label.substring(0, label.indexOf('='));
    return spare.containsLabels(key)
        ? label.equals(key + "=" + spare.getLabelsOrThrow(key))
        : status.getReportsList().stream().noneMatch(member -> member.containsLabels(key));
  }

  static String getHost(NodeAddress node) {
    return node.getAddress().substring(0, Math.max(0, node.getAddress().lastIndexOf(':')));
  }
}

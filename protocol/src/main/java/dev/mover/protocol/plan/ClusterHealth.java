package dev.mover.protocol.plan;

import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.StorageReport;
import dev.mover.protocol.directory.Namespaces;
import dev.mover.protocol.directory.Redundancy;
import dev.mover.protocol.plan.Blocker.Kind;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * What the members' reports say against each namespace. It may be stale, so it only postpones a
 * step and never justifies one, except by a group's feature level: no node is downgraded.
 */
public final class ClusterHealth {
  /** Postpones nothing. */
  public static final ClusterHealth UNKNOWN = new ClusterHealth(List.of());

  private final Map<String, Blocker> outages = new HashMap<>();
  private final Map<String, Blocker> downMembers = new HashMap<>();
  private final Map<String, Blocker> shortages = new HashMap<>();
  private final Map<String, Integer> featureLevels = new HashMap<>();

  public ClusterHealth(List<NamespaceStatus> namespaces) {
    for (NamespaceStatus status : namespaces) {
      String name = status.getRecord().getName();
      List<String> downIds = listDownMembers(status);
      describeOutage(status, downIds).ifPresent(blocker -> outages.put(name, blocker));
      if (!downIds.isEmpty()) {
        downMembers.put(name, describeDownMember(status.getRecord(), downIds.getFirst()));
      }
      Redundancy redundancy = Redundancy.ofNamespace(status);
      if (!redundancy.isFull()) {
        shortages.put(name, describeShortage(name, redundancy));
      }
      for (StorageReport report : status.getReportsList()) {
        featureLevels.merge(name, report.getBackup().getFeatureLevel(), Math::max);
      }
    }
  }

  /** Returns whether a member has reported that its group uses {@code level} or a higher one. */
  boolean hasFeatureLevel(String namespace, int level) {
    return featureLevels.getOrDefault(namespace, 0) >= level;
  }

  /** Returns the namespaces that report a lower feature level than {@code source}. */
  static Set<String> listOlderNames(List<NamespaceStatus> namespaces, String source) {
    Map<String, Integer> levels = new ClusterHealth(namespaces).featureLevels;
    int sourceLevel = levels.getOrDefault(source, 0);
    levels.values().removeIf(level -> level == 0 || level >= sourceLevel);
    return levels.keySet();
  }

  /** Returns why {@code namespace} cannot commit. */
  Optional<Blocker> findOutage(String namespace) {
    return Optional.ofNullable(outages.get(namespace));
  }

  /** Returns why not every member of {@code namespace} can report its files. */
  public Optional<Blocker> findMissingReport(String namespace) {
    return findOutage(namespace).or(() -> Optional.ofNullable(downMembers.get(namespace)));
  }

  Optional<Blocker> findShortage(String namespace) {
    return Optional.ofNullable(shortages.get(namespace));
  }

  static Blocker describeShortage(String namespace, Redundancy redundancy) {
    return new Blocker(
        Kind.REPLICA_SHORTAGE,
        "namespace %s has %d of %d replicas, so it receives no move and the old copies of its resources are kept"
            .formatted(namespace, redundancy.replicaCount(), redundancy.configuredReplicaCount()),
        "mover node add " + namespace);
  }

  /** A report can have a later membership than the directory's record. */
  private static List<String> listDownMembers(NamespaceStatus status) {
    List<String> readyIds =
        status.getReportsList().stream()
            .filter(StorageReport::getReady)
            .map(StorageReport::getNodeId)
            .toList();
    return status.getReportsList().stream()
        .filter(report -> report.getMembershipIndex() > status.getRecord().getMembershipIndex())
        .max(Comparator.comparingLong(StorageReport::getMembershipIndex))
        .map(StorageReport::getMembersList)
        .orElse(status.getRecord().getMembersList())
        .stream()
        .map(NodeAddress::getNodeId)
        .filter(id -> !readyIds.contains(id))
        .toList();
  }

  /** An election is no outage: the calls that meet one wait for its end. */
  private static Optional<Blocker> describeOutage(NamespaceStatus status, List<String> downIds) {
    NamespaceRecord namespace = status.getRecord();
    String name = namespace.getName();
    if (namespace.getCondition() == NamespaceRecord.Condition.REMOVING) {
      return Optional.of(
          new Blocker(
              Kind.REMOVAL_UNFINISHED,
              "the removal of " + name + " was interrupted",
              "mover namespace remove " + name));
    }
    if (status.getLost() || Namespaces.isLost(namespace)) {
      return Optional.of(
          new Blocker(
              Kind.NAMESPACE_LOST,
              "namespace %s is LOST: its members run without its data. Restore their disks, or list what giving it up loses"
                  .formatted(name),
              "mover namespace declare-lost " + name + " --dry-run"));
    }
    if (status.getAvailable() || downIds.size() * 2 < namespace.getMembersCount()) {
      return Optional.empty();
    }
    return Optional.of(
        new Blocker(
            Kind.NO_MAJORITY,
            "namespace %s has no majority, because %s are down or not ready. Start them; the runbook covers members that are gone for good"
                .formatted(name, String.join(", ", downIds)),
            null));
  }

  /** Only the operator knows whether the node is gone for good, so the command starts it. */
  private static Blocker describeDownMember(NamespaceRecord namespace, String nodeId) {
    // A namespace that will hold no resource again needs no replacement.
    String alternative =
        Namespaces.isVacated(namespace)
            ? "run `mover node remove %s` and erase its disk yourself".formatted(nodeId)
            : "run `mover node replace %s`".formatted(nodeId);
    return new Blocker(
        Kind.MEMBER_DOWN,
        "node %s of %s is down or not ready, and old copies are kept until its files can be checked. Start it (in a local cluster, with `mover cluster start-node %s`). If it is gone for good, %s"
            .formatted(nodeId, namespace.getName(), nodeId, alternative),
        "mover node run --config NODE_CONFIG_FILE");
  }
}

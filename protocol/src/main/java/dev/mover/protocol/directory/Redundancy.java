package dev.mover.protocol.directory;

import dev.mover.protocol.ClusterView;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.StorageReport;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * The size of a group against its configuration. A member that is down still counts: it returns
 * with its data, or is reported as not ready.
 */
public record Redundancy(int replicaCount, int configuredReplicaCount) {
  /** Without a report that has the counts, the recorded members count as the configuration. */
  public static Redundancy ofNamespace(NamespaceStatus status) {
    List<StorageReport> reports =
        status.getReportsList().stream().filter(report -> report.getVoterCount() > 0).toList();
    if (reports.isEmpty()) {
      int memberCount = status.getRecord().getMembersCount();
      return new Redundancy(memberCount, memberCount);
    }
    StorageReport latest =
        Collections.max(reports, Comparator.comparingLong(StorageReport::getMembershipIndex));
    // A replacement has one voter fewer just before its learner is promoted.
    long readyLearnerCount =
        reports.stream().filter(report -> report.getLearner() && isReadyMember(report)).count();
    int configuredCount =
        reports.stream().mapToInt(StorageReport::getConfiguredReplicaCount).max().orElseThrow();
    return new Redundancy(
        (int) Math.min(latest.getVoterCount() + readyLearnerCount, latest.getMembersCount()),
        configuredCount);
  }

  /** A learner's log catches up long before it has fetched the copies that the log lacks. */
  public static boolean isReadyMember(StorageReport report) {
    return report.getReady() && !(report.getLearner() && report.getRepairBacklog() > 0);
  }

  private static Redundancy ofDirectory(ClusterView cluster) {
    return cluster.getDirectoryConfiguredReplicaCount() > 0
        ? new Redundancy(
            cluster.getDirectoryVoterCount(), cluster.getDirectoryConfiguredReplicaCount())
        : new Redundancy(cluster.getDirectoryMembersCount(), cluster.getDirectoryMembersCount());
  }

  /** Like {@link #ofNamespace}, for operators: a member that is down or catching up is left out. */
  public static Redundancy ofReadyMembers(NamespaceStatus status) {
    return ofNamespace(status)
        .limitCount(status.getReportsList().stream().filter(Redundancy::isReadyMember).count());
  }

  public static Redundancy ofReadyDirectoryMembers(ClusterView cluster) {
    return ofDirectory(cluster)
        .limitCount(
            cluster.getDirectoryMembersList().stream()
                .filter(
                    member -> cluster.getReadyDirectoryMemberIdsList().contains(member.getNodeId()))
                .count());
  }

  private Redundancy limitCount(long readyCount) {
    return new Redundancy((int) Math.min(replicaCount, readyCount), configuredReplicaCount);
  }

  /** Returns whether the group has its configured size, as placement and reclaim require. */
  public boolean isFull() {
    return replicaCount >= configuredReplicaCount;
  }

  /** Describes a namespace that is not full, for an operator. */
  public String describeShortage(String namespace) {
    return "namespace %s has %d of %d replicas; `node add %s` adds one"
        .formatted(namespace, replicaCount, configuredReplicaCount, namespace);
  }
}

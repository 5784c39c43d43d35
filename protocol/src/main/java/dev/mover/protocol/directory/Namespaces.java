package dev.mover.protocol.directory;

import dev.mover.protocol.IncarnationVerdict;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceRecord.Condition;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.StorageReport;
import java.util.List;
import java.util.stream.Stream;

/** Functions on namespace records. */
public final class Namespaces {
  private Namespaces() {}

  public static boolean hasMember(NamespaceRecord namespace, String nodeId) {
    return namespace.getMembersList().stream()
        .anyMatch(member -> member.getNodeId().equals(nodeId));
  }

  /** Returns whether the node is a member, or the spare that is to become one. */
  public static boolean usesNode(NamespaceRecord namespace, String nodeId) {
    return hasMember(namespace, nodeId)
        || namespace.getReplacement().getSpare().getNodeId().equals(nodeId);
  }

  /** Call before the members of {@code namespace} become {@code members}. */
  public static void recordFormerMembers(
      NamespaceRecord.Builder namespace, List<NodeAddress> members) {
    List<NodeAddress> former =
        Stream.concat(
                namespace.getUncheckedNodesList().stream(), namespace.getMembersList().stream())
            .filter(node -> !members.contains(node))
            .distinct()
            .toList();
    namespace.clearUncheckedNodes().addAllUncheckedNodes(former);
  }

  public static boolean isLost(NamespaceRecord namespace) {
    return namespace.getCondition() == Condition.LOST
        || namespace.getCondition() == Condition.DECLARED_LOST;
  }

  /** Returns whether the namespace is declared lost, and resources may still be routed to it. */
  public static boolean isBeingSettled(NamespaceRecord namespace) {
    return namespace.getCondition() == Condition.DECLARED_LOST
        && namespace.getState() != NamespaceRecord.State.REMOVED;
  }

  /** Returns whether the namespace holds no resource, and none can arrive. */
  public static boolean isVacated(NamespaceRecord namespace) {
    return namespace.getState() == NamespaceRecord.State.CLOSED
        && namespace.getResourceCount() == 0
        && namespace.getInboundMoveCount() == 0;
  }

  /** Returns whether the recorded incarnation never serves again. */
  public static boolean isFenced(NamespaceRecord namespace) {
    return namespace.getCondition() == Condition.DECLARED_LOST
        || namespace.getCondition() == Condition.REMOVING;
  }

  /** Returns whether only {@code backup} records that the incarnation of {@code own} is fenced. */
  public static boolean hasLostFence(NamespaceRecord own, NamespaceRecord backup) {
    return !isFenced(own) && backup.getFencedIncarnationIdsList().contains(own.getIncarnationId());
  }

  /** Returns false for a namespace that an operator has removed or given up. */
  public static boolean isInUse(NamespaceRecord namespace) {
    return namespace.getState() != NamespaceRecord.State.REMOVED && !isFenced(namespace);
  }

  /** Returns the record with {@code condition}, which is DECLARED_LOST or REMOVING. */
  public static NamespaceRecord fenceIncarnation(NamespaceRecord namespace, Condition condition) {
    NamespaceRecord.Builder fenced =
        namespace.toBuilder().setCondition(condition).clearSuspensionId();
    if (!namespace.getIncarnationId().isEmpty() && !isFenced(namespace)) {
      fenced.addFencedIncarnationIds(namespace.getIncarnationId());
    }
    return fenced.build();
  }

  /**
   * Returns whether {@code report} may come from the incarnation that {@code namespace} records.
   */
  public static boolean isFromMember(NamespaceRecord namespace, StorageReport report) {
    if (report.getVerdict() == IncarnationVerdict.FENCED) {
      return false;
    }
    return (namespace.getIncarnationId().isEmpty() || report.getIncarnationId().isEmpty())
        ? report.getVerdict() != IncarnationVerdict.REFUSED
        : namespace.getIncarnationId().equals(report.getIncarnationId());
  }

  /** Returns whether {@code report} comes from a member that runs with the recorded data. */
  public static boolean runsWithData(NamespaceRecord namespace, StorageReport report) {
    // A node with an empty disk that has found no group reports no member.
    return report.getNamespace().equals(namespace.getName())
        && report.getMembersCount() > 0
        && report.getVerdict() != IncarnationVerdict.REFUSED
        && isFromMember(namespace, report);
  }

  /** Returns the message for operators about a namespace whose disks are not the recorded ones. */
  public static String describeLoss(String name) {
    return ("namespace %s is LOST: its members run without the data that the directory records."
            + " Restore their disks, or run `mover namespace declare-lost %s`")
        .formatted(name, name);
  }

  /** Returns why the directory cannot tell which copies are current. */
  public static String describeUnread(List<String> names) {
    return "the directory has lost entries, and namespaces %s may hold copies that it does not list; start each, or give it up with `mover namespace declare-lost`"
        .formatted(names);
  }

  /** Returns why a namespace with copies cannot be removed. */
  public static String describeCopies(NamespaceRecord namespace) {
    return "namespace %s is not empty: it holds %d resources and %d other copies; drain and sweep it first (`audit` says why a copy is kept)"
        .formatted(
            namespace.getName(),
            namespace.getResourceCount(),
            namespace.getCopyCount() - namespace.getResourceCount());
  }

  /** Returns why a namespace whose condition is not NORMAL refuses, and what to do. */
  public static String describeCondition(NamespaceRecord namespace) {
    String name = namespace.getName();
    if (namespace.getState() == NamespaceRecord.State.REMOVED) {
      return "namespace %s was removed; start nodes with empty data directories to reuse its name"
          .formatted(name);
    }
    return switch (namespace.getCondition()) {
      case LOST -> describeLoss(name);
      case DECLARED_LOST ->
          "namespace %s is declared LOST; repeat `mover namespace declare-lost %s` to finish"
              .formatted(name, name);
      case REMOVING ->
          "namespace %s is being removed; repeat `mover namespace remove %s` to finish"
              .formatted(name, name);
      case NORMAL, UNRECOGNIZED -> "namespace %s is %s".formatted(name, namespace.getState());
    };
  }
}

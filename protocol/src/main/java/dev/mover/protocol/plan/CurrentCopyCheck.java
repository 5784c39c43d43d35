package dev.mover.protocol.plan;

import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.InspectResponse;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.ReplicaReport;
import dev.mover.protocol.Route;
import dev.mover.protocol.directory.Redundancy;
import dev.mover.protocol.namespace.Copies;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** The condition on a resource's current copy under which any of its old copies may be deleted. */
public final class CurrentCopyCheck {
  /** Inspects the content of the copy at {@code route}. */
  @FunctionalInterface
  public interface Inspector {
    InspectResponse inspectCopy(Route route) throws IOException;
  }

  private CurrentCopyCheck() {}

  /** Follows the successors of {@code route}. A purged resource has no defect. */
  public static Optional<String> findDefect(Route route, Inspector inspector) {
    InspectResponse inspection;
    try {
      inspection = inspector.inspectCopy(route);
    } catch (IOException e) {
      return Optional.of(describeDefect(route.getNamespace(), "unavailable: " + e.getMessage()));
    }
    CopyRecord record = inspection.getRecord();
    if (record.hasSuccessor()) {
      return findDefect(record.getSuccessor(), inspector);
    }
    return record.getPurged()
        ? Optional.empty()
        : findDefect(route.getNamespace(), record, inspection);
  }

  /** Returns the rejection of {@code reclaim} by the last check of the current copy, if any. */
  public static Optional<String> findRejection(
      NamespaceCommand.Reclaim reclaim, Inspector inspector) {
    return reclaim.hasCurrent() ? findDefect(reclaim.getCurrent(), inspector) : Optional.empty();
  }

  /**
   * Returns empty if the copy is current and has its configured number of replicas, all intact.
   *
   * @param inspection an inspection of the content of {@code current} in {@code namespace}
   */
  public static Optional<String> findDefect(
      String namespace, CopyRecord current, InspectResponse inspection) {
    List<ReplicaReport> reports = inspection.getReportsList();
    Redundancy redundancy = new Redundancy(reports.size(), inspection.getConfiguredReplicaCount());
    if (!redundancy.isFull()) {
      return Optional.of(ClusterHealth.describeShortage(namespace, redundancy).formatLine());
    }
    if (!Copies.isCurrent(current)) {
      return Optional.of(describeDefect(namespace, current.getState().name()));
    }
    String defects = SweepPlanner.describeReports(reports, ReplicaReport.Condition.INTACT);
    return !reports.isEmpty() && defects.isEmpty()
        ? Optional.empty()
        : Optional.of(describeDefect(namespace, "not intact: " + defects));
  }

  /** {@code condition} completes "the current copy in {@code namespace} is". */
  public static String describeDefect(String namespace, String condition) {
    return "the current copy in %s is %s".formatted(namespace, condition);
  }
}

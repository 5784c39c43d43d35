package dev.mover.protocol.namespace;

import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.NamespaceCommand.FastForward;
import dev.mover.protocol.NamespaceCommand.Recover;
import dev.mover.protocol.ReplicaReport;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * What the leader establishes before it proposes Recover for the destination of a move.
 *
 * <p>Each member's bulk copy ends at its own version, which can be above the record's. That member
 * would skip the next writes, because their versions are those of changes that it has. Seal
 * excludes this, since no replica is ahead of the source. Without a Seal, only a report from every
 * member does.
 */
public final class RecoveryRules {
  private RecoveryRules() {}

  /** Returns why {@code copy} must not be recovered yet, given a report from each member. */
  public static Optional<String> findObstacle(CopyRecord copy, List<ReplicaReport> reports) {
    if (!Copies.isVerified(copy)) {
      return Optional.of("Recover needs a verified STAGING copy, but it is " + copy.getState());
    }
    return reports.stream()
        .filter(report -> !isIntact(report) || report.getVersion() != copy.getVersion())
        .findFirst()
        .map(
            report ->
                "the recovery needs version %d on every member, but node %s reports %s"
                    .formatted(
                        copy.getVersion(),
                        report.getNodeId(),
                        isIntact(report)
                            ? "version " + report.getVersion()
                            : report.getCondition() + ": " + report.getDetail()));
  }

  /** Returns the entry that takes the record to the newest replica, if one is ahead of it. */
  public static Optional<FastForward> planFastForward(
      CopyRecord copy, List<ReplicaReport> reports, Recover recover) {
    return reports.stream()
        .filter(report -> isIntact(report) && report.getVersion() > copy.getVersion())
        .max(Comparator.comparingLong(ReplicaReport::getVersion))
        .map(
            report ->
                FastForward.newBuilder()
                    .setVersion(report.getVersion())
                    .setDigest(report.getDigest())
                    .setClosed(recover.getClosed())
                    .build());
  }

  private static boolean isIntact(ReplicaReport report) {
    return report.getCondition() == ReplicaReport.Condition.INTACT;
  }
}

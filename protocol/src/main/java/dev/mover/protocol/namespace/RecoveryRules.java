package dev.mover.protocol.namespace;

import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.NamespaceCommand.FastForward;
import dev.mover.protocol.NamespaceCommand.Recover;
import dev.mover.protocol.ReplicaReport;
import java.util.Collections;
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
  private static final Comparator<ReplicaReport> VERSION_ORDER =
      Comparator.comparingLong(ReplicaReport::getVersion);

  /** One member copies the replica of another, which has {@code version}. */
  public record CatchUp(String senderId, String receiverId, long version) {}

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

  /**
   * Returns the next restore from the newest replica. It destroys the receiver's replica until it
   * ends, so it starts only while all are intact.
   */
  public static Optional<CatchUp> planCatchUp(CopyRecord copy, List<ReplicaReport> reports) {
    if (!Copies.isVerified(copy) || !areAllIntact(reports)) {
      return Optional.empty();
    }
    ReplicaReport oldest = Collections.min(reports, VERSION_ORDER);
    ReplicaReport newest = Collections.max(reports, VERSION_ORDER);
    return oldest.getVersion() < newest.getVersion()
        ? Optional.of(new CatchUp(newest.getNodeId(), oldest.getNodeId(), newest.getVersion()))
        : Optional.empty();
  }

  /**
   * Returns the entry that takes the record to a later version that every replica has. Nothing
   * takes the record back, so it must not depend on one member.
   */
  public static Optional<FastForward> planFastForward(
      CopyRecord copy, List<ReplicaReport> reports, Recover recover) {
    if (!areAllIntact(reports)) {
      return Optional.empty();
    }
    ReplicaReport first = reports.getFirst();
    return first.getVersion() > copy.getVersion()
            && reports.stream().allMatch(report -> report.getVersion() == first.getVersion())
        ? Optional.of(
            FastForward.newBuilder()
                .setVersion(first.getVersion())
                .setDigest(first.getDigest())
                .setClosed(recover.getClosed())
                .build())
        : Optional.empty();
  }

  private static boolean areAllIntact(List<ReplicaReport> reports) {
    return !reports.isEmpty() && reports.stream().allMatch(RecoveryRules::isIntact);
  }

  private static boolean isIntact(ReplicaReport report) {
    return report.getCondition() == ReplicaReport.Condition.INTACT;
  }
}

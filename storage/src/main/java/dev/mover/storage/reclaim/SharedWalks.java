package dev.mover.storage.reclaim;

import com.google.protobuf.ByteString;
import dev.mover.protocol.ReplicaReport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;

/** Has content that lacks walk results walked by one of the members that hold it. */
final class SharedWalks {
  private SharedWalks() {}

  /**
   * Returns {@code reports} once each holds without a condition. After a walk that fails, the next
   * member walks too, so that each records its own damage.
   *
   * @param walker has the member with the given node id walk its replica, and returns its report
   */
  static List<ReplicaReport> completeReports(
      List<ReplicaReport> reports, Function<String, ReplicaReport> walker) {
    List<ReplicaReport> completed = new ArrayList<>(reports);
    Set<ByteString> walkedIds = new HashSet<>();
    // Spreads the walks of many copies over the members.
    int offset = ThreadLocalRandom.current().nextInt(Math.max(1, reports.size()));
    Collections.rotate(completed, offset);
    completed.replaceAll(report -> completeReport(report, walker, walkedIds));
    Collections.rotate(completed, -offset);
    return completed;
  }

  private static ReplicaReport completeReport(
      ReplicaReport report, Function<String, ReplicaReport> walker, Set<ByteString> walkedIds) {
    ByteString contentId = report.getUnwalkedContentId();
    if (!contentId.isEmpty() && !walkedIds.contains(contentId)) {
      ReplicaReport walk = walker.apply(report.getNodeId());
      if (walk.getCondition() != ReplicaReport.Condition.INTACT) {
        return walk.toBuilder().clearUnwalkedContentId().build();
      }
      walkedIds.add(walk.getUnwalkedContentId());
    }
    return report.toBuilder().clearUnwalkedContentId().build();
  }
}

package dev.mover.protocol.namespace;

import com.google.protobuf.ByteString;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.Digest;
import dev.mover.protocol.NamespaceCommand.Reclaim;
import dev.mover.protocol.ReplicaReport;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * Decides from members' reports whether the files of an old copy may be unlinked.
 *
 * <p>Reclaim and Resolve rest on reports that are outdated when the entry is applied. So DELETED
 * only permits each member to unlink its replica if {@link #mayUnlink} holds for its files at that
 * time. Otherwise the member keeps them, and the copy counts as DIVERGED until the next Resolve.
 */
public final class ReclaimRules {
  private ReclaimRules() {}

  /**
   * Returns the entry for {@code reports}. It needs an answer from each of {@code memberIds}, and
   * from each member that was removed after it was asked, whose silence would count as a mismatch.
   */
  public static Reclaim createReclaim(List<ReplicaReport> reports, List<String> memberIds) {
    return Reclaim.newBuilder()
        .addAllReports(reports)
        .addAllMembers(
            Stream.concat(memberIds.stream(), reports.stream().map(ReplicaReport::getNodeId))
                .distinct()
                .toList())
        .build();
  }

  /** A missing replica, or an unmodified one at an older version, holds nothing to lose. */
  static boolean isMismatch(CopyRecord copy, ReplicaReport report) {
    return switch (report.getCondition()) {
      case MISSING -> false;
      case INTACT ->
          report.getVersion() > copy.getVersion()
              || (report.getVersion() == copy.getVersion()
                  && !report.getDigest().equals(copy.getDigest()));
      case MODIFIED, UNREACHABLE, CONDITION_UNSPECIFIED, UNRECOGNIZED -> true;
    };
  }

  /**
   * Marks as MODIFIED each intact replica whose refs differ from those of most replicas at its
   * version. Refs can be chosen to keep the digest.
   */
  public static List<ReplicaReport> markDifferentRefs(List<ReplicaReport> reports) {
    return reports.stream()
        .map(
            report ->
                hasRefsOfMajority(report, reports)
                    ? report
                    : report.toBuilder()
                        .setCondition(ReplicaReport.Condition.MODIFIED)
                        .setDetail("its refs differ from those of another member")
                        .build())
        .toList();
  }

  private static boolean hasRefsOfMajority(ReplicaReport report, List<ReplicaReport> reports) {
    List<ByteString> hashes =
        reports.stream()
            .filter(other -> other.getVersion() == report.getVersion())
            .map(ReplicaReport::getRefsHash)
            .filter(hash -> !hash.isEmpty())
            .toList();
    return report.getRefsHash().isEmpty()
        || Collections.frequency(hashes, report.getRefsHash()) * 2 > hashes.size();
  }

  /** Returns whether a replica of a DELETED old copy is unmodified, or as the operator saw it. */
  public static boolean mayUnlink(CopyRecord deleted, ReplicaReport report) {
    return !isMismatch(deleted, report)
        || (!report.getFingerprint().isEmpty()
            && deleted.getResolvedReportsList().stream()
                .anyMatch(
                    resolved ->
                        resolved.getNodeId().equals(report.getNodeId())
                            && resolved.getFingerprint().equals(report.getFingerprint())));
  }

  /**
   * Returns the record that a member's replica of a DELETED copy follows until it is unlinked. An
   * old copy stays in its previous state, in which its files can be verified.
   */
  public static CopyRecord getRecordBeforeUnlink(CopyRecord deleted) {
    if (!deleted.hasSuccessor()) {
      return deleted;
    }
    return deleted.toBuilder()
        .setState(
            deleted.getResolvedReportsCount() > 0 ? CopyState.DIVERGED : CopyState.QUARANTINED)
        .build();
  }

  /**
   * Returns {@code copy}, as DIVERGED if it is DELETED and a member has kept a modified replica.
   */
  public static CopyRecord includeKeptReplicas(CopyRecord copy, List<ReplicaReport> reports) {
    List<ReplicaReport> kept =
        reports.stream()
            .filter(report -> report.getCondition() == ReplicaReport.Condition.MODIFIED)
            .toList();
    return copy.getState() == CopyState.DELETED && copy.hasSuccessor() && !kept.isEmpty()
        ? copy.toBuilder().setState(CopyState.DIVERGED).addAllMismatches(kept).build()
        : copy;
  }

  /**
   * For a copy that the directory lists as DIVERGED, returns whether the cause was a kept replica
   * that no member has any longer, although no operator has resolved it, or a member has left since
   * the last Resolve.
   */
  public static boolean isKeptReplicaAbsent(CopyRecord copy, List<ReplicaReport> reports) {
    return copy.getState() == CopyState.DELETED
        && (copy.getResolvedReportsCount() == 0 || !listUnconfirmedUnlinks(copy, reports).isEmpty())
        && isUnlinked(reports);
  }

  /**
   * Returns the replicas of the last Resolve whose nodes are not among {@code reports}, which has
   * one for each member. Such a node may have kept a later modification instead of unlinking it.
   */
  public static List<ReplicaReport> listUnconfirmedUnlinks(
      CopyRecord copy, List<ReplicaReport> reports) {
    List<String> memberIds = reports.stream().map(ReplicaReport::getNodeId).toList();
    return copy.getResolvedReportsList().stream()
        .filter(resolved -> !resolved.getFingerprint().isEmpty())
        .filter(resolved -> !memberIds.contains(resolved.getNodeId()))
        .toList();
  }

  /** Returns whether an inspection of its content proves that no member can supply {@code copy}. */
  public static boolean isUnreadable(CopyRecord copy, List<ReplicaReport> reports) {
    return copy.getState() == CopyState.DELETED
        || reports.stream().noneMatch(report -> maySupplyCopy(copy, report));
  }

  /** Returns whether only the replicas know the digest of {@code oldCopy}. */
  public static boolean hasUnknownDigest(CopyRecord oldCopy) {
    return oldCopy.getDigest().equals(Digest.UNKNOWN.toBytes());
  }

  private static boolean maySupplyCopy(CopyRecord copy, ReplicaReport report) {
    return switch (report.getCondition()) {
      case MISSING, MODIFIED -> false;
      case INTACT ->
          report.getVersion() == copy.getVersion()
              && (hasUnknownDigest(copy) || !isMismatch(copy, report));
      case UNREACHABLE, CONDITION_UNSPECIFIED, UNRECOGNIZED -> true;
    };
  }

  /** Returns whether an inspection of a DELETED copy proves that no member has files of it. */
  public static boolean isUnlinked(List<ReplicaReport> reports) {
    return !reports.isEmpty()
        && reports.stream()
            .allMatch(report -> report.getCondition() == ReplicaReport.Condition.MISSING);
  }
}

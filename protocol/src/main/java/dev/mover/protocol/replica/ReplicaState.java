package dev.mover.protocol.replica;

import static dev.mover.protocol.replica.ReplicaFault.Kind.DAMAGED;
import static dev.mover.protocol.replica.ReplicaFault.Kind.UNREADABLE;

import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.ReplicaReport;
import dev.mover.protocol.namespace.Copies;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What one member knows about its replica of a copy, and every decision that follows from it.
 * Immutable, and lost in a crash: a restarted member begins with {@link #create}.
 *
 * <pre>
 * no fault ─corrupt data→ DAMAGED ─any other fault→ UNREADABLE
 * no fault ─a missing change→ INCOMPLETE ─any other fault→ UNREADABLE
 * no fault ─a failed open, apply or flush→ UNREADABLE
 * DAMAGED ─patch→ no fault
 * any fault ─restore, deletion→ no fault
 * INCOMPLETE | UNREADABLE ─redo→ no fault | DAMAGED
 * </pre>
 *
 * <p>Corruption in a sealed copy is divergence unless it is known to precede Seal: no repair
 * follows it, so the evidence stays on disk.
 *
 * <p>The <i>redo base</i> is the lowest version from which the changes that the member still has,
 * in memory or in its log, lead to the record's version.
 *
 * @param record the latest record that the member has applied
 * @param fault the most severe fault since the last repair
 * @param flushedVersion the version that is durable in the files. {@link #NO_VERSION} before the
 *     first open or flush, and from the start of a restore until one succeeds
 * @param durableVersion the last {@code flushedVersion} other than {@link #NO_VERSION}. A restore
 *     does not use the log, so a long one need not stop its truncation
 * @param failedRebaseVersion the highest source version that did not suffice for a rebase of the
 *     current fault, or {@link #NO_VERSION}
 */
public record ReplicaState(
    CopyRecord record,
    @Nullable ReplicaFault fault,
    long flushedVersion,
    long durableVersion,
    long failedRebaseVersion) {
  public static final long NO_VERSION = -1;

  /** Where a repair gets its data. */
  public enum RepairSource {
    /** The intact parts of the other members' replicas, written while the store serves requests. */
    PEER_PATCHES,
    /** The undamaged replica of another member. */
    PEERS,
    /** The replica's own files and the changes in this member's log. */
    LOG,
    /** The source of the move that created the copy, which the sweep keeps meanwhile. */
    OLD_COPY
  }

  /** What a restore does with the replica's files. */
  public enum RestoreAction {
    /** They are sufficient already. */
    KEEP,
    /** They are made equal to the source. */
    REPLACE,
    /** They hold writes that the source lacks, which are added to a copy of the source. */
    REBASE,
    /** The result would lack a committed write. */
    REFUSE
  }

  /** What must precede the truncation of the log entries up to a version of the copy. */
  public enum TruncationRequirement {
    NONE,
    FLUSH,
    /** Reports that pass {@link #isFlushedByAll}. */
    PEER_REPORTS
  }

  public ReplicaState {
    if (flushedVersion != NO_VERSION && flushedVersion != durableVersion) {
      throw new IllegalArgumentException(
          "flushedVersion " + flushedVersion + " differs from durableVersion " + durableVersion);
    }
    if (fault == null && failedRebaseVersion != NO_VERSION) {
      throw new IllegalArgumentException(
          "failedRebaseVersion is " + failedRebaseVersion + " without a fault");
    }
  }

  public static ReplicaState create(CopyRecord record) {
    return new ReplicaState(record, null, NO_VERSION, NO_VERSION, NO_VERSION);
  }

  public ReplicaState withRecord(CopyRecord next) {
    return new ReplicaState(next, fault, flushedVersion, durableVersion, failedRebaseVersion);
  }

  /** Follows an open or a flush that left the files durable at {@code version}. */
  public ReplicaState recordFlush(long version) {
    return new ReplicaState(record, fault, version, version, failedRebaseVersion);
  }

  /** Follows the replacement of the files with an empty replica, which is not yet durable. */
  public ReplicaState recordCreation() {
    return recordFlush(NO_VERSION);
  }

  /**
   * Raises the fault, unless it is as severe already.
   *
   * @param trustsRecord whether {@code record} is taken to show if the copy is sealed. Otherwise
   *     corruption awaits {@link #confirmBeforeSeal}
   */
  public ReplicaState recordFault(ReplicaFault.Kind kind, String detail, boolean trustsRecord) {
    if (fault != null && kind.compareTo(fault.kind()) <= 0) {
      return this;
    }
    boolean isBeforeSeal =
        (fault != null && fault.isCorruption())
            ? fault.foundBeforeSeal()
            : (trustsRecord && !record.hasSuccessor());
    return withFault(new ReplicaFault(fault == null ? kind : UNREADABLE, detail, isBeforeSeal));
  }

  /** Records corruption in a sealed copy, whose Seal this member may not have applied yet. */
  public ReplicaState recordDivergence(String detail) {
    return recordFault(UNREADABLE, detail, /* trustsRecord= */ false);
  }

  /** Returns whether a repair must wait for {@link #confirmBeforeSeal}. */
  public boolean needsSealCheck() {
    return fault != null && fault.isCorruption() && !fault.foundBeforeSeal();
  }

  /** Follows a linearizable read, begun after {@code observed} was found, that shows no Seal. */
  public ReplicaState confirmBeforeSeal(ReplicaFault observed) {
    return observed.equals(fault)
        ? withFault(new ReplicaFault(observed.kind(), observed.detail(), true))
        : this;
  }

  /** Follows the finding that no member can repair an old copy, which has then diverged. */
  public ReplicaState abandonRepair() {
    return fault == null || !record.hasSuccessor()
        ? this
        : withFault(
            new ReplicaFault(
                fault.isCorruption() ? fault.kind() : UNREADABLE, fault.detail(), false));
  }

  /** Precedes the first modification of the files by a restore, or their discarding. */
  public ReplicaState invalidateFiles() {
    return new ReplicaState(record, fault, NO_VERSION, durableVersion, failedRebaseVersion);
  }

  /** Follows a restore or a redo that left verified, durable files at {@code version}. */
  public ReplicaState recordRepair(long version) {
    return create(record).recordFlush(version);
  }

  /** Follows a patch and its verification. A fault that stopped the store meanwhile remains. */
  public ReplicaState recordPatch() {
    return isUsable()
        ? new ReplicaState(record, null, flushedVersion, durableVersion, NO_VERSION)
        : this;
  }

  /** Follows a redo whose changes were applied and flushed, but whose verification failed. */
  public ReplicaState recordDamageAfterRedo(String detail) {
    return withFault(new ReplicaFault(DAMAGED, detail, fault != null && fault.foundBeforeSeal()));
  }

  public ReplicaState recordFailedRebase(long sourceVersion) {
    return new ReplicaState(record, fault, flushedVersion, durableVersion, sourceVersion);
  }

  public boolean isDeleted() {
    return record.getState() == CopyState.DELETED;
  }

  /** Returns whether the store may apply and flush changes. */
  public boolean isUsable() {
    return !isDeleted() && (fault == null || fault.kind() == DAMAGED);
  }

  /** Returns whether a restore must checksum the files before it reuses them. */
  public boolean isCorrupt() {
    return fault != null && fault.isCorruption();
  }

  /** Returns whether an absent or incomplete directory may be replaced with an empty replica. */
  public boolean mayCreate(long redoBaseVersion) {
    return record.getState() != CopyState.ABSENT
        && record.getState() != CopyState.STAGING
        && redoBaseVersion == 0;
  }

  /** An old copy is brought up to its sealed version, but not copied to a member that lacks it. */
  public static boolean needsData(CopyRecord record, boolean hasDirectory) {
    return switch (record.getState()) {
      case ACTIVE, PAUSED -> true;
      case STAGING -> Copies.isVerified(record);
      case SEALED, RETIRED, QUARANTINED -> hasDirectory;
      case ABSENT, DIVERGED, DELETED, UNRECOGNIZED -> false;
    };
  }

  /**
   * Returns whether a repair would overwrite a modified old copy. Either this member or the source,
   * whose record is {@code sourceRecord}, may be the only one that has applied Seal.
   */
  public boolean isDiverged(CopyRecord sourceRecord) {
    return fault != null && (fault.isDivergence(record) || fault.isDivergence(sourceRecord));
  }

  public boolean needsRepair(boolean hasDirectory) {
    return fault != null && !isDiverged(record) && needsData(record, hasDirectory);
  }

  /** Returns the sources that a repair tries. Those that keep the files complete come first. */
  public List<RepairSource> listRepairSources(boolean hasDirectory) {
    if (!needsRepair(hasDirectory)) {
      return List.of();
    }
    List<RepairSource> sources = new ArrayList<>(List.of(RepairSource.PEERS));
    if (isUsable()) {
      sources.addFirst(RepairSource.PEER_PATCHES);
    } else if (mayRedo()) {
      sources.add(flushedVersion == NO_VERSION ? 1 : 0, RepairSource.LOG);
    }
    if (hasOldCopy()) {
      sources.add(RepairSource.OLD_COPY);
    }
    return sources;
  }

  /**
   * Returns whether another member must pass a check of all its bytes before its replica replaces
   * this one. The files are incomplete until the restore ends, and may be the last that hold some
   * write intact.
   */
  public boolean needsVerifiedSource() {
    return flushedVersion != NO_VERSION && Copies.isCurrent(record);
  }

  /** Returns whether the files may be reopened and the log applied again, as after a restart. */
  public boolean mayRedo() {
    return !isUsable() && (Copies.isCurrent(record) || Copies.isVerified(record));
  }

  /**
   * No action lowers the version of the files, on which a Verify or a truncated log may rest.
   *
   * @param storedVersion the version at which the files open, or {@link #NO_VERSION}
   * @param sourceVersion the lowest version that the source can supply
   * @param isSufficient selects the versions at which files without a fault are kept
   */
  public RestoreAction decideRestore(
      long storedVersion, long sourceVersion, long redoBaseVersion, LongPredicate isSufficient) {
    if (fault == null && storedVersion != NO_VERSION && isSufficient.test(storedVersion)) {
      return RestoreAction.KEEP;
    }
    if (Copies.isCurrent(record) && Math.max(storedVersion, sourceVersion) < redoBaseVersion) {
      return RestoreAction.REFUSE;
    }
    if (sourceVersion >= storedVersion) {
      return RestoreAction.REPLACE;
    }
    return isCorrupt() && hasOldCopy() && sourceVersion > failedRebaseVersion
        ? RestoreAction.REBASE
        : RestoreAction.REFUSE;
  }

  /**
   * Returns whether files that a restore cannot read or overwrite may be deleted.
   *
   * @param source the result of a check of all bytes of the replica that would replace them
   */
  public boolean mayDiscardFiles(ReplicaReport source, long redoBaseVersion) {
    return fault != null
        && !record.hasSuccessor()
        && isIntactAt(source, Math.max(durableVersion, redoBaseVersion));
  }

  /** A sealed copy's writes are durable at its destination, so its faults never pin the log. */
  public TruncationRequirement decideTruncation(long version) {
    if (isDeleted() || (record.hasSuccessor() && !isUsable())) {
      return TruncationRequirement.NONE;
    }
    if (durableVersion >= version && (fault == null || fault.kind() != UNREADABLE)) {
      return TruncationRequirement.NONE;
    }
    return isUsable() ? TruncationRequirement.FLUSH : TruncationRequirement.PEER_REPORTS;
  }

  /** Returns whether each other member, after a flush, has reported {@code version} or later. */
  public static boolean isFlushedByAll(List<ReplicaReport> peerReports, long version) {
    return !peerReports.isEmpty()
        && peerReports.stream().allMatch(report -> isIntactAt(report, version));
  }

  /**
   * Returns what the member reports if an inspection fails. Only MODIFIED keeps an old copy from
   * deletion for good, and one that is about to be repaired has nothing final to report.
   */
  public ReplicaReport.Condition classifyFailedInspection(boolean hasDirectory) {
    if (fault == null || (record.hasSuccessor() && needsRepair(hasDirectory))) {
      return ReplicaReport.Condition.UNREACHABLE;
    }
    return isCorrupt() && hasDirectory
        ? ReplicaReport.Condition.MODIFIED
        : ReplicaReport.Condition.MISSING;
  }

  private boolean hasOldCopy() {
    return Copies.isCurrent(record) && record.hasPredecessor();
  }

  private ReplicaState withFault(ReplicaFault next) {
    return new ReplicaState(record, next, flushedVersion, durableVersion, failedRebaseVersion);
  }

  private static boolean isIntactAt(ReplicaReport report, long version) {
    return report.getCondition() == ReplicaReport.Condition.INTACT
        && report.getVersion() >= version;
  }
}

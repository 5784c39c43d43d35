package dev.mover.protocol.plan;

import dev.mover.protocol.CopyLocation;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryCommand.AbortCreate;
import dev.mover.protocol.DirectoryCommand.RecordDeleted;
import dev.mover.protocol.DirectoryCommand.SetClosed;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.InspectResponse;
import dev.mover.protocol.NamespaceCommand.Abort;
import dev.mover.protocol.NamespaceCommand.Purge;
import dev.mover.protocol.NamespaceCommand.Quarantine;
import dev.mover.protocol.NamespaceCommand.Reclaim;
import dev.mover.protocol.ReplicaReport;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.Route;
import dev.mover.protocol.directory.Resources;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.namespace.ReclaimRules;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * The next cleanup step for one copy, as a pure function of records that may each be stale.
 *
 * <pre>
 * role in the directory   state in the namespace   steps
 * reserved name           ABSENT                   Discard, AbortCreate
 * reserved name           ACTIVE                   CommitCreate
 * CURRENT                 ACTIVE and closed        SetClosed, Purge, RecordDeleted
 * ABORTED                 ABSENT or STAGING        Discard, RecordDeleted
 * OLD                     RETIRED                  Quarantine, Reclaim, and RecordDeleted or
 *                                                  RecordDiverged
 * OLD                     STAGING                  Supersede, and then as for RETIRED
 * OLD                     ABSENT                   Inspect both copies, RecordDeleted
 * </pre>
 *
 * <p>A deletion needs both columns, so absence from either is never a reason to delete. The
 * directory releases the name when it records the deletion of the last copy, so RecordDeleted
 * follows an inspection that finds no replica on any member.
 *
 * <p>The leader that receives Reclaim has the current copy read back. Below feature level 4 that
 * check omits a repository's links, so the sweep first inspects the current copy itself.
 *
 * @param inspections the inspections that this sweep has made
 * @param dryRun reads the record of the current copy in place of inspecting its files
 */
record SweepPlanner(
    ResourceRecord resource,
    Map<Route, CopyRecord> records,
    Map<Route, InspectResponse> inspections,
    SweepPolicy policy,
    ClusterHealth health,
    boolean dryRun,
    long nowMillis) {
  static final String LOST_COPY_DETAIL =
      "old copy that a recovery has lost; unlisted if no member has files of it";

  /** Returns Wait if the copy is kept, and Done if it needs no further cleanup. */
  Plan planCopy(Route route) {
    Optional<CopyLocation> location =
        resource.getCopiesList().stream().filter(copy -> copy.getRoute().equals(route)).findAny();
    if (location.isEmpty()) {
      return new Plan.Done();
    }
    CopyAddress address = new CopyAddress(resource.getId(), route);
    CopyRecord copy = records.get(route);
    if (copy == null) {
      return address.planRead();
    }
    if (resource.getState() == ResourceRecord.State.RESERVED) {
      return planReservation(address, copy);
    }
    String moveId = location.get().getMoveId();
    return switch (location.get().getRole()) {
      case CURRENT, PURGED -> planCurrentCopy(address, copy);
      case STAGING -> new Plan.Wait("destination of the open move " + moveId);
      case OLD -> planOldCopy(address, copy);
      case ABORTED -> planAbortedCopy(address, copy);
      case DIVERGED ->
          switch (copy.getState()) {
            case DELETED -> planResolvedCopy(address, copy, moveId);
            default -> new Plan.Wait(describeDivergence(copy) + "; see `move diff " + moveId + "`");
          };
      case ROLE_UNSPECIFIED, UNRECOGNIZED -> keepUnexplained("in an unknown role", copy);
    };
  }

  private Plan planResolvedCopy(CopyAddress address, CopyRecord copy, String moveId) {
    InspectResponse inspection = inspections.get(address.getRoute());
    return inspection != null && ReclaimRules.isKeptReplicaAbsent(copy, inspection.getReportsList())
        ? new Plan.Wait(
            "its modified replica is no longer in the namespace; see `move diff " + moveId + "`")
        : planRecordDeleted(address, copy, "divergence resolved");
  }

  private Plan planReservation(CopyAddress address, CopyRecord copy) {
    DirectoryCommand.Builder command = DirectoryCommand.newBuilder();
    if (Copies.wasActivated(copy)) {
      return Plan.updateDirectory(Resources.createCommit(copy));
    }
    if (Copies.isUnfinishedFork(copy)) {
      return new Plan.Wait("being copied from " + resource.getFork().getSourceName());
    }
    return switch (copy.getState()) {
      case DELETED ->
          Plan.updateDirectory(
              command.setAbortCreate(AbortCreate.newBuilder().setResourceId(resource.getId())));
      case ABSENT ->
          waitUntilExpired(
                  "name reserved", resource.getCreatedAtMillis(), policy.reservationTimeout())
              .orElseGet(address::planDiscard);
      default -> keepUnexplained("as reserved", copy);
    };
  }

  private Plan planCurrentCopy(CopyAddress address, CopyRecord copy) {
    if (copy.getPurged()) {
      return planRecordDeleted(address, copy, "purged after sweep.deletedRetention");
    }
    if (Resources.hasEndedMove(resource, copy.getPinEpoch()) && Copies.isCurrent(copy)) {
      // A recovery has lost the Abort that fenced a delayed Pin.
      Abort.Builder abort = Abort.newBuilder().setMoveEpoch(copy.getPinEpoch());
      return address.planCommand(command -> command.setAbort(abort));
    }
    if (!resource.getOpenMoveId().isEmpty() || copy.getPinEpoch() != 0) {
      return new Plan.Wait(("source of the open move " + resource.getOpenMoveId()).strip());
    }
    if (copy.getState() != CopyState.ACTIVE) {
      return keepUnexplained("as current", copy);
    }
    boolean closed = copy.getAttributes().getClosed();
    boolean isHintStale =
        resource.getClosed() != closed
            ? resource.getClosedVersion() <= copy.getVersion()
            : closed && resource.getClosedVersion() < copy.getVersion();
    if (isHintStale && isReopeningPossiblyLost(copy)) {
      return new Plan.Wait(
          "deleted, but listed as open, so its restoration may have been lost; restore it, or delete it again to start its retention");
    }
    if (isHintStale) {
      // The hint precedes Purge, so that a later sweep finds a purge that a crash left unrecorded.
      SetClosed.Builder hint =
          SetClosed.newBuilder()
              .setResourceId(resource.getId())
              .setClosed(closed)
              .setVersion(copy.getVersion());
      return Plan.updateDirectory(DirectoryCommand.newBuilder().setSetClosed(hint));
    }
    if (!closed || !resource.getClosed()) {
      return new Plan.Done();
    }
    if (isCloseUnconfirmed(copy)) {
      return new Plan.Wait(
          "recovered as deleted, but its restoration may have been lost; restore it, or delete or close it again to start its retention");
    }
    // The later of two clocks, so that one that is behind does not shorten the retention.
    long closedAtMillis =
        Math.max(copy.getAttributes().getClosedAtMillis(), resource.getClosedAtMillis());
    Purge.Builder purge =
        Purge.newBuilder()
            .setVersion(copy.getVersion())
            .setRequiresNoRecoveryMark(isHintPossiblyDerived());
    if (!policy.deletedRetention().isZero()) {
      long retentionMillis = policy.deletedRetention().toMillis();
      purge
          .setNotBeforeMillis(closedAtMillis + retentionMillis)
          .setRetentionMillis(retentionMillis);
    }
    return waitUntilExpired("restorable", closedAtMillis, policy.deletedRetention())
        .orElseGet(() -> address.planCommand(command -> command.setPurge(purge)));
  }

  /**
   * RENAME is the only write besides CLOSE that raises the version of a closed copy and leaves it
   * closed. So the version of a renamed copy does not prove that its deletion followed the
   * restoration at {@code closed_version}, which a recovery may have lost. Only {@code
   * version_before_close} does.
   */
  private boolean isReopeningPossiblyLost(CopyRecord copy) {
    return copy.getAttributes().getClosed()
        && copy.getAttributes().getNameVersion() > 0
        && !resource.getClosed()
        && resource.getClosedVersion() > copy.getAttributes().getVersionBeforeClose();
  }

  private boolean isCloseUnconfirmed(CopyRecord copy) {
    return copy.getAttributes().getCloseUnconfirmed()
        || (copy.getAttributes().getClosedBeforeRecovery() && isHintPossiblyDerived());
  }

  /**
   * With a {@code closed_epoch}, the directory's hint may derive from the copy itself, so it is no
   * evidence that a recovery of the copy's group has lost no restoration.
   */
  private boolean isHintPossiblyDerived() {
    return resource.getClosedEpoch() != 0;
  }

  private Plan planAbortedCopy(CopyAddress address, CopyRecord copy) {
    return switch (copy.getState()) {
      case ABSENT, STAGING -> address.planDiscard();
      case DELETED -> planRecordDeleted(address, copy, "staging copy of an aborted move");
      default -> keepUnexplained("as aborted", copy);
    };
  }

  private Plan planOldCopy(CopyAddress address, CopyRecord copy) {
    Quarantine.Builder quarantine = Quarantine.newBuilder().setDigest(copy.getDigest());
    if (!policy.oldCopyRetention().isZero()) {
      quarantine.setNotBeforeMillis(
          new ReclaimPreconditions(policy, health, nowMillis).getExpiryMillis(copy));
    }
    return switch (copy.getState()) {
      case ABSENT -> planReclaimChecks(address, copy).orElseGet(() -> planLostCopy(address, copy));
      case STAGING ->
          // A recovery has lost the Activate of this copy, and the move from it.
          Plan.runStep(
              new Step.Execute(
                  address.namespace(), Copies.createSupersession(copy, resource.getRoute())));
      case ACTIVE, PAUSED, UNRECOGNIZED -> keepUnexplained("as moved", copy);
      case SEALED -> new Plan.Wait("its move has not retired it yet");
      case RETIRED ->
          planReclaimChecks(address, copy)
              .orElseGet(() -> address.planCommand(command -> command.setQuarantine(quarantine)));
      case QUARANTINED ->
          planReclaimChecks(address, copy)
              .orElseGet(() -> address.planCommand(command -> command.setReclaim(createReclaim())));
      case DELETED ->
          copy.getKeptReportsCount() == 0
              ? planRecordDeleted(address, copy, "old copy; it matched the sealed digest")
              : planRecordDiverged(
                  ReclaimRules.includeKeptReplicas(copy, copy.getKeptReportsList()));
      case DIVERGED -> planRecordDiverged(copy);
    };
  }

  private static Plan planRecordDiverged(CopyRecord copy) {
    return Plan.updateDirectory(
        DirectoryCommand.newBuilder().setRecordDiverged(Divergences.createRecordDiverged(copy)));
  }

  /** An old copy had a record, so a recovery has lost it. No file is deleted here. */
  private Plan planLostCopy(CopyAddress address, CopyRecord copy) {
    InspectResponse inspection = inspections.get(address.getRoute());
    List<String> nodeIds =
        inspection == null
            ? List.of()
            : inspection.getReportsList().stream()
                .filter(report -> !report.getHasNoFiles())
                .map(ReplicaReport::getNodeId)
                .toList();
    return nodeIds.isEmpty()
        ? planRecordDeleted(address, copy, LOST_COPY_DETAIL)
        : new Plan.Wait(
            "a recovery has lost its record, and files of it may remain on "
                + String.join(", ", nodeIds));
  }

  private Optional<Plan> planReclaimChecks(CopyAddress address, CopyRecord copy) {
    return new ReclaimPreconditions(policy, health, nowMillis)
        .findBlocker(resource, address.namespace(), copy)
        .<Plan>map(blocker -> new Plan.Wait(blocker.formatLine()))
        .or(
            () ->
                planCurrentCopyCheck(
                    copy.getState() != CopyState.ABSENT
                        && health.hasFeatureLevel(address.namespace(), FeatureLevel.RELEASE_0_4)));
  }

  /**
   * Returns empty once the resource is purged, or its current copy has all its replicas intact.
   *
   * @param isCheckedByReclaim a record that shows the copy as current suffices
   */
  private Optional<Plan> planCurrentCopyCheck(boolean isCheckedByReclaim) {
    Route route = findCurrentRoute().orElse(null);
    if (route == null) {
      return Optional.empty();
    }
    CopyRecord current = records.getOrDefault(route, CopyRecord.getDefaultInstance());
    CopyAddress address = new CopyAddress(resource.getId(), route);
    if ((dryRun || isCheckedByReclaim) && !records.containsKey(route)) {
      return Optional.of(address.planRead());
    }
    if (dryRun && !Copies.isCurrent(current)) {
      return Optional.of(
          new Plan.Wait(
              CurrentCopyCheck.describeDefect(route.getNamespace(), current.getState().name())));
    }
    InspectResponse inspection = inspections.get(route);
    if (inspection == null) {
      return isCheckedByReclaim && Copies.isCurrent(current)
          ? Optional.empty()
          : Optional.of(Plan.runStep(new Step.Inspect(address.namespace(), address.id())));
    }
    return CurrentCopyCheck.findDefect(route.getNamespace(), current, inspection)
        .map(Plan.Wait::new);
  }

  /** Returns empty if the resource is purged. */
  private Optional<Route> findCurrentRoute() {
    // Starting at the route skips intermediate namespaces, which may have been removed.
    Route route = resource.getRoute();
    CopyRecord current = records.getOrDefault(route, CopyRecord.getDefaultInstance());
    while (current.hasSuccessor()) {
      route = current.getSuccessor();
      current = records.getOrDefault(route, CopyRecord.getDefaultInstance());
    }
    return resource.getState() == ResourceRecord.State.PURGED || current.getPurged()
        ? Optional.empty()
        : Optional.of(route);
  }

  private Reclaim.Builder createReclaim() {
    Reclaim.Builder reclaim = Reclaim.newBuilder();
    findCurrentRoute()
        .ifPresent(
            route ->
                reclaim
                    .setCurrent(route)
                    .setCurrentIsUpgraded(
                        health.hasFeatureLevel(route.getNamespace(), FeatureLevel.RELEASE_0_4)));
    return reclaim;
  }

  /** A period of zero has always passed, whatever the skew between the two clocks. */
  private Optional<Plan> waitUntilExpired(String status, long startMillis, Duration period) {
    long endMillis = startMillis + period.toMillis();
    return period.isZero() || nowMillis >= endMillis
        ? Optional.empty()
        : Optional.of(new Plan.Wait(status + " until " + Instant.ofEpochMilli(endMillis)));
  }

  /** The directory lists a copy, and so keeps the name, until no member has files of it. */
  private Plan planRecordDeleted(CopyAddress address, CopyRecord copy, String detail) {
    InspectResponse inspection = inspections.get(address.getRoute());
    if (inspection == null) {
      return Plan.runStep(new Step.Inspect(address.namespace(), address.id()));
    }
    List<ReplicaReport> reports = inspection.getReportsList();
    boolean replicasRemain = !ReclaimRules.isUnlinked(reports);
    // A purge is recorded at once, so that no drain waits for the resource.
    if (replicasRemain && !(copy.getPurged() && Resources.isLive(resource))) {
      return new Plan.Wait(
          "deleted, but not yet unlinked on "
              + describeReports(reports, ReplicaReport.Condition.MISSING));
    }
    RecordDeleted.Builder deleted =
        RecordDeleted.newBuilder()
            .setCopy(copy.getId())
            .setReplicasRemain(replicasRemain)
            .setDetail(detail);
    if (copy.getPurged()) {
      deleted.setPurged(true).setHistoryNumber(copy.getHistoryNumber());
    }
    return Plan.updateDirectory(DirectoryCommand.newBuilder().setRecordDeleted(deleted));
  }

  private static Plan keepUnexplained(String role, CopyRecord copy) {
    return new Plan.Wait(
        "the directory lists it %s, but its namespace records %s".formatted(role, copy.getState()));
  }

  static String describeDivergence(CopyRecord copy) {
    return "the old copy differs from its sealed digest: "
        + describeReports(copy.getMismatchesList());
  }

  /** Describes the reports whose condition is not {@code expected}. */
  static String describeReports(List<ReplicaReport> reports, ReplicaReport.Condition expected) {
    return describeReports(
        reports.stream().filter(report -> report.getCondition() != expected).toList());
  }

  private static String describeReports(List<ReplicaReport> reports) {
    return reports.stream()
        .map(
            report ->
                "%s (%s)"
                    .formatted(
                        report.getNodeId(),
                        report.getDetail().isEmpty() ? report.getCondition() : report.getDetail()))
        .collect(Collectors.joining(", "));
  }
}

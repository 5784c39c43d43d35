package dev.mover.protocol.namespace;

import static dev.mover.protocol.CopyState.ABSENT;
import static dev.mover.protocol.CopyState.ACTIVE;
import static dev.mover.protocol.CopyState.DELETED;
import static dev.mover.protocol.CopyState.DIVERGED;
import static dev.mover.protocol.CopyState.PAUSED;
import static dev.mover.protocol.CopyState.QUARANTINED;
import static dev.mover.protocol.CopyState.RETIRED;
import static dev.mover.protocol.CopyState.SEALED;
import static dev.mover.protocol.CopyState.STAGING;

import dev.mover.protocol.Attributes;
import dev.mover.protocol.Change;
import dev.mover.protocol.ChangeRange;
import dev.mover.protocol.CommandResult;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.Digest;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.ForkPoint;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.ReplicaReport;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.Route;
import dev.mover.protocol.WriterFence;
import java.util.List;
import java.util.Set;

/**
 * The guard and the effect of every entry in a namespace's log.
 *
 * <pre>
 * source       ACTIVE ⇄ PAUSED ─Seal→ SEALED ─Retire→ RETIRED ─Quarantine→ QUARANTINED
 *              QUARANTINED ─Reclaim→ DELETED | DIVERGED        DIVERGED ─Resolve→ DELETED
 * destination  ABSENT ─Stage→ STAGING ─Activate→ ACTIVE        ABSENT | STAGING ─Discard→ DELETED
 *              while STAGING: unverified ─Verify→ verified ─Restage→ unverified
 *              verified ─[FastForward]─Recover→ ACTIVE, once the source's namespace is declared lost
 * lifetime     ABSENT ─Create→ ACTIVE ─Purge→ DELETED
 * fork         ABSENT ─StageFork→ STAGING ─[Restage]─FinishFork→ ACTIVE
 * recovery     STAGING | ACTIVE | PAUSED | SEALED ─Supersede→ RETIRED
 * </pre>
 *
 * <p>Guards are checked when an entry is applied and read only the entry and the record, so a
 * command may be delayed, duplicated or reordered without limit. Seal is the commit point of a
 * move: it is ordered with every write, it stores the changes that the destination lacks (see
 * {@link Remainders}), and nothing undoes it.
 */
final class CopyTransitions {
  private static final long MAX_ATTACH_COUNT_PER_EPOCH = 1L << 24;

  private final CopyRecord copy;

  CopyTransitions(CopyRecord copy) {
    this.copy = copy;
  }

  CommandResult applyCommand(NamespaceCommand command) {
    return switch (command.getOperationCase()) {
      case CREATE, STAGE_FORK -> applyCreate(dropUnsupportedFields(command));
      case FINISH_FORK -> applyFinishFork(command.getFinishFork());
      case WRITE -> applyWrite(command.getWrite());
      case PIN -> applyPin(command);
      case EXPIRE_CHANGES -> applyExpireChanges(command.getExpireChanges().getMoveEpoch());
      case STAGE -> applyStage(dropUnsupportedFields(command).getStage());
      case RESTAGE -> applyRestage(command.getRestage().getSourceVersion());
      case VERIFY -> applyVerify(command.getVerify());
      case APPEND -> applyAppend(command.getAppend());
      case PAUSE -> applyPause(command.getPause());
      case RESUME -> applyResume(command.getResume().getPauseNumber());
      case SEAL -> applySeal(command.getSeal());
      case ACTIVATE -> applyActivate(command.getActivate());
      case RECOVER -> applyRecover(command);
      case FAST_FORWARD -> applyFastForward(command.getFastForward());
      case SET_RECOVERY_FENCE -> applyRecoveryFence(command);
      case MARK_CLOSED_BEFORE_RECOVERY -> applyMarkClosedBeforeRecovery();
      case RETIRE -> applyRetire(command);
      case ABORT -> applyAbort(command.getAbort());
      case DISCARD -> applyDiscard();
      case QUARANTINE -> applyQuarantine(command);
      case RECLAIM -> applyReclaim(command.getReclaim());
      case PURGE -> applyPurge(command);
      case KEEP_REPLICA -> applyKeepReplica(command.getKeepReplica());
      case RESOLVE -> applyResolve(command.getResolve());
      case SET_NAME -> applySetName(command);
      case SUPERSEDE -> applySupersede(command);
      case STORE_BACKUP, RECORD_SEAL_CHECK, OPERATION_NOT_SET ->
          throw new IllegalArgumentException(
              "unknown operation for copy " + Copies.formatId(copy.getId()));
    };
  }

  /** A member of feature level 1 ignores these fields, and all members must agree. */
  private static NamespaceCommand dropUnsupportedFields(NamespaceCommand command) {
    if (command.getFeatureLevel() > FeatureLevel.BASELINE) {
      return command;
    }
    NamespaceCommand.Builder supported = command.toBuilder();
    if (command.hasCreate()) {
      supported.getCreateBuilder().clearName();
    } else {
      supported.getStageBuilder().clearName().clearOrigin();
    }
    return supported.build();
  }

  private CommandResult applySetName(NamespaceCommand command) {
    String name = command.getSetName().getName();
    long nameVersion = command.getSetName().getNameVersion();
    if (command.getFeatureLevel() >= FeatureLevel.RELEASE_0_4 && nameVersion != 0) {
      return applyIf(
          Copies.isCurrent(copy) && nameVersion > copy.getAttributes().getNameVersion(),
          "SetName needs a current copy with a lower name version",
          copy.toBuilder()
              .setAttributes(
                  copy.getAttributes().toBuilder().setName(name).setNameVersion(nameVersion)));
    }
    return applyIf(
        Copies.needsName(copy) && !name.isEmpty(),
        "SetName needs a name, and an existing copy that has none",
        setName(copy.toBuilder(), name));
  }

  private CommandResult applyCreate(NamespaceCommand command) {
    NamespaceCommand.Create create =
        command.hasStageFork() ? command.getStageFork() : command.getCreate();
    CopyRecord.Builder next =
        command.hasStageFork()
            ? enterState(STAGING).setForkPoint(ForkPoint.getDefaultInstance())
            : enterState(ACTIVE);
    boolean isOutdated =
        command.getFeatureLevel() >= FeatureLevel.RELEASE_0_4
            && create.hasHistoryNumber()
            && create.getHistoryNumber() < copy.getHistoryNumber();
    return applyIf(
        hasState(ABSENT) && !isOutdated,
        isOutdated
            ? "Create is from before the namespace's recovery"
            : "Create needs a copy with no record",
        setName(next.setSpec(create.getSpec()), create.getName()));
  }

  /**
   * No restore replaces a replica at {@code minimum_replica_version} or later, so the replicas that
   * the leader has counted still have {@code point}, however long a request was delayed.
   */
  private CommandResult applyFinishFork(ForkPoint point) {
    return applyIf(
        Copies.isUnfinishedFork(copy)
            && !Admission.hasRecoveryFence(copy)
            && !point.getDigest().isEmpty()
            && Copies.retainsReplica(copy, point.getVersion()),
        "FinishFork needs a STAGING fork without a recovery fence, and the version of retained replicas",
        setVolumeSize(activateCopy(), point.getVolumeSizeBytes())
            .setVersion(point.getVersion())
            .setForkPoint(point));
  }

  private CommandResult applyWrite(NamespaceCommand.Write write) {
    CopyRecord.Builder next =
        copy.toBuilder()
            .setVersion(copy.getVersion() + write.getChangesCount())
            .setLastWriteId(write.getId());
    for (Change change : write.getChangesList()) {
      if (change.hasAttributes()) {
        next = replaceAttributes(next, change.getAttributes());
      }
    }
    // Another leader's Write can reach the same version with other content.
    boolean followsBase = write.getBaseId() == 0 || write.getBaseId() == copy.getLastWriteId();
    return applyIf(
        hasState(ACTIVE) && copy.getVersion() == write.getBaseVersion() && followsBase,
        "Write needs an ACTIVE copy at the version it was validated against",
        next);
  }

  private CommandResult applyPin(NamespaceCommand command) {
    long moveEpoch = command.getPin().getMoveEpoch();
    CopyRecord.Builder next = copy.toBuilder().setPinEpoch(moveEpoch);
    if (command.getFeatureLevel() >= FeatureLevel.RELEASE_0_4
        && command.getPin().getAllowsRemainder()) {
      next.setMinimumRemainderVersion(0)
          .setPinNamespace(command.getPin().getDestinationNamespace());
    }
    boolean isNewMove = moveEpoch > Math.max(copy.getAbortedEpoch(), copy.getId().getEpoch());
    return applyIf(
        hasState(ACTIVE) && copy.getPinEpoch() == 0 && isNewMove,
        "Pin needs an ACTIVE, unpinned copy and a move that is not aborted",
        next);
  }

  private CommandResult applyExpireChanges(long moveEpoch) {
    return applyIf(
        Copies.isPinnedBy(copy, moveEpoch) && copy.hasMinimumRemainderVersion(),
        "ExpireChanges needs an unsealed copy whose move allows a remainder",
        copy.toBuilder().setMinimumRemainderVersion(copy.getVersion()));
  }

  private CommandResult applyStage(NamespaceCommand.Stage stage) {
    CopyRecord.Builder next =
        enterState(STAGING).setSpec(stage.getSpec()).setPredecessor(stage.getSource());
    if (stage.hasOrigin()) {
      next.setOrigin(stage.getOrigin());
    }
    return applyIf(
        hasState(ABSENT), "Stage needs a copy with no record", setName(next, stage.getName()));
  }

  /**
   * The source is ahead of the copy, and allows no remainder from below {@code sourceVersion}. So
   * it cannot be sealed for the copy, and no Activate is outstanding.
   */
  private CommandResult applyRestage(long sourceVersion) {
    return applyIf(
        hasState(STAGING)
            && sourceVersion > Math.max(copy.getVersion(), copy.getMinimumReplicaVersion()),
        "Restage needs a STAGING copy and a newer source version",
        copy.toBuilder()
            .setMinimumReplicaVersion(sourceVersion)
            .clearDigest()
            .clearVerifiedMembers());
  }

  private CommandResult applyVerify(NamespaceCommand.Verify verify) {
    CopyRecord.Builder next =
        advanceTo(verify.getRange())
            .clearVerifiedMembers()
            .addAllVerifiedMembers(verify.getMembersList());
    boolean isMajority = verify.getMembersCount() * 2 > verify.getVoterCount();
    return applyIf(
        hasState(STAGING)
            && isMajority
            && Copies.retainsReplica(copy, verify.getRange().getBaseVersion())
            && next.getVersion() >= copy.getVersion(),
        "Verify needs a STAGING copy, a majority of retained replicas and no lower version",
        next);
  }

  private CommandResult applyAppend(ChangeRange range) {
    return applyIf(
        Copies.isVerified(copy) && copy.getVersion() == range.getBaseVersion(),
        "Append needs a verified STAGING copy at its base version",
        advanceTo(range));
  }

  private CommandResult applyPause(NamespaceCommand.Pause pause) {
    return applyIf(
        hasState(ACTIVE)
            && Copies.isPinnedBy(copy, pause.getMoveEpoch())
            && pause.getPauseNumber() > copy.getPauseNumber(),
        "Pause needs an ACTIVE copy pinned by its move and a new pause number",
        enterState(PAUSED).setPauseNumber(pause.getPauseNumber()));
  }

  private CommandResult applyResume(long pauseNumber) {
    return applyIf(
        hasState(PAUSED) && copy.getPauseNumber() == pauseNumber,
        "Resume needs a copy that is PAUSED under its pause number",
        enterState(ACTIVE));
  }

  private CommandResult applySeal(NamespaceCommand.Seal seal) {
    ChangeRange remainder = seal.getRemainder();
    boolean reachesVersion =
        seal.hasRemainder()
            ? Remainders.isAllowed(copy, seal.getVersion())
                && remainder.getBaseVersion() == seal.getVersion()
                && Remainders.getEndVersion(remainder) == copy.getVersion()
            : seal.getVersion() == copy.getVersion();
    boolean matchesDestination =
        reachesVersion
            && !seal.getDigest().isEmpty()
            && seal.getDigest().equals(seal.getSourceDigest());
    boolean isFenced = seal.getRequiresNoRecoveryFence() && copy.getUnconfirmedMoveEpoch() != 0;
    return applyIf(
        Copies.isPinnedBy(copy, seal.getDestination().getEpoch())
            && matchesDestination
            && !isFenced,
        isFenced
            ? "Seal is refused, because the source may have lost entries"
            : "Seal needs a copy pinned by its move, with the destination's version and digest",
        enterState(SEALED)
            .setSuccessor(seal.getDestination())
            .setDigest(seal.hasRemainder() ? remainder.getDigest() : seal.getDigest())
            .clearUnconfirmedMoveEpoch());
  }

  /** A STAGING copy may have lost its Activate too, which any gateway can repeat. */
  private CommandResult applyRecoveryFence(NamespaceCommand command) {
    long moveEpoch = command.getSetRecoveryFence().getMoveEpoch();
    boolean mayServe =
        Copies.isCurrent(copy)
            || (hasState(STAGING) && command.getFeatureLevel() >= FeatureLevel.RELEASE_0_4);
    return applyIf(
        moveEpoch == 0 || (mayServe && !Copies.isAbortedFor(copy, moveEpoch)),
        "SetRecoveryFence needs a current copy and a move that is not aborted",
        copy.toBuilder().setUnconfirmedMoveEpoch(moveEpoch));
  }

  private CommandResult applyMarkClosedBeforeRecovery() {
    return applyIf(
        Copies.needsRecoveryMark(copy),
        "MarkClosedBeforeRecovery needs a closed, unmarked copy that is current or STAGING",
        copy.toBuilder()
            .setAttributes(copy.getAttributes().toBuilder().setClosedBeforeRecovery(true)));
  }

  private CommandResult applyActivate(NamespaceCommand.Activate activate) {
    return applyIf(
        Copies.isVerified(copy)
            && copy.getVersion() == activate.getVersion()
            && copy.getDigest().equals(activate.getDigest()),
        "Activate needs a STAGING copy with the sealed version and digest",
        activateCopy());
  }

  private CommandResult applyFastForward(NamespaceCommand.FastForward target) {
    if (target.hasBaseVersion()) {
      return applyIf(
          Copies.isCurrent(copy)
              && copy.getVersion() == target.getBaseVersion()
              && target.getVersion() > copy.getVersion(),
          "FastForward needs a current copy at its base version, and a newer version",
          copy.toBuilder()
              .setVersion(target.getVersion())
              .setAttributes(Copies.invalidateLastImport(copy, target.getVersion())));
    }
    CopyRecord.Builder next =
        copy.toBuilder().setVersion(target.getVersion()).setDigest(target.getDigest());
    next.setAttributes(Copies.invalidateLastImport(copy, target.getVersion()))
        .getAttributesBuilder()
        .setClosed(target.getClosed());
    return applyIf(
        Copies.isVerified(copy) && target.getVersion() > copy.getVersion(),
        "FastForward needs a verified STAGING copy and a newer version",
        next);
  }

  /** A client of the lost copy must not continue on older blocks, whichever attachment it has. */
  private CommandResult applyRecover(NamespaceCommand command) {
    boolean closed = command.getRecover().getClosed();
    CopyRecord.Builder next = activateCopy().setRecovered(true);
    Attributes.Builder attributes =
        next.getAttributesBuilder()
            .setClosed(closed)
            .setClosedAtMillis(closed ? command.getTimeMillis() : 0);
    if (command.getFeatureLevel() >= FeatureLevel.RELEASE_0_3) {
      attributes.setCloseUnconfirmed(closed);
      if (!command.getRecover().getName().isEmpty()) {
        attributes.setName(command.getRecover().getName());
      }
    }
    if (copy.getSpec().getKind() == ResourceKind.VOLUME) {
      WriterFence.Builder fence = attributes.getFenceBuilder();
      // Epochs increase, so this also passes the numbers of an earlier recovery that was lost.
      long epochDistance = copy.getId().getEpoch() - copy.getPredecessor().getEpoch();
      fence.setAttachment(fence.getAttachment() + epochDistance * MAX_ATTACH_COUNT_PER_EPOCH);
    }
    return applyIf(Copies.isVerified(copy), "Recover needs a verified STAGING copy", next);
  }

  private CopyRecord.Builder activateCopy() {
    return enterState(ACTIVE).clearDigest().clearVerifiedMembers().clearMinimumReplicaVersion();
  }

  /** Takes the later of two clocks, so that one that is behind does not shorten the retention. */
  private CommandResult applyRetire(NamespaceCommand command) {
    NamespaceCommand.Retire retire = command.getRetire();
    long timeMillis =
        command.getFeatureLevel() >= FeatureLevel.RELEASE_0_3
            ? Math.max(command.getTimeMillis(), retire.getCoordinatorTimeMillis())
            : command.getTimeMillis();
    return applyIf(
        hasState(SEALED) && Copies.isSealedFor(copy, retire.getMoveEpoch()),
        "Retire needs a copy that is SEALED for its move",
        releasePin(RETIRED).setRetiredAtMillis(timeMillis));
  }

  /**
   * A lost Seal takes its digest with it. No replica matches the unknown one, so the sweep keeps
   * the copy as DIVERGED. A STAGING copy has no retention, because its files may be incomplete.
   */
  private CommandResult applySupersede(NamespaceCommand command) {
    Route successor = command.getSupersede().getSuccessor();
    CopyRecord.Builder next =
        releasePin(RETIRED)
            .clearUnconfirmedMoveEpoch()
            .setRetiredAtMillis(hasState(STAGING) ? 0 : command.getTimeMillis());
    return applyIf(
        Copies.precedesRetirement(copy) && successor.getEpoch() > copy.getId().getEpoch(),
        "Supersede needs a copy that is not retired, and a later successor",
        copy.hasSuccessor()
            ? next
            : next.setSuccessor(successor).setDigest(Digest.UNKNOWN.toBytes()));
  }

  private CommandResult applyAbort(NamespaceCommand.Abort abort) {
    long moveEpoch = abort.getMoveEpoch();
    boolean hasPin = Copies.isCurrent(copy) && copy.getPinEpoch() == moveEpoch;
    CopyRecord.Builder next = hasPin ? releasePin(ACTIVE) : copy.toBuilder();
    boolean isUnconfirmed =
        !abort.getLacksDestination()
            && copy.getUnconfirmedMoveEpoch() != 0
            && moveEpoch >= copy.getUnconfirmedMoveEpoch();
    return applyIf(
        !hasState(ABSENT) && !Copies.isSealedFor(copy, moveEpoch) && !isUnconfirmed,
        isUnconfirmed
            ? "Abort needs an answer from the destination, because the source has lost entries"
            : "Abort needs a recorded copy that is not sealed for its move",
        next.setAbortedEpoch(Math.max(copy.getAbortedEpoch(), moveEpoch)));
  }

  private CommandResult applyDiscard() {
    return applyIf(
        hasState(ABSENT) || hasState(STAGING),
        "Discard needs an ABSENT or STAGING copy",
        enterState(DELETED).clearDigest().clearUnconfirmedMoveEpoch());
  }

  private CommandResult applyQuarantine(NamespaceCommand command) {
    NamespaceCommand.Quarantine quarantine = command.getQuarantine();
    boolean isRetained =
        command.getFeatureLevel() >= FeatureLevel.RELEASE_0_3
            && command.getTimeMillis() < quarantine.getNotBeforeMillis();
    return applyIf(
        hasState(RETIRED) && copy.getDigest().equals(quarantine.getDigest()) && !isRetained,
        isRetained
            ? "Quarantine needs the retention to have passed by the namespace leader's clock too"
            : "Quarantine needs a RETIRED copy with the expected digest",
        enterState(QUARANTINED));
  }

  private CommandResult applyReclaim(NamespaceCommand.Reclaim reclaim) {
    List<String> reporters =
        reclaim.getReportsList().stream()
            .filter(CopyTransitions::isAnswered)
            .map(ReplicaReport::getNodeId)
            .toList();
    List<ReplicaReport> mismatches =
        reclaim.getReportsList().stream()
            .filter(report -> ReclaimRules.isMismatch(copy, report))
            .toList();
    CommandResult result =
        applyIf(
            hasState(QUARANTINED)
                && reclaim.getMembersCount() > 0
                && reporters.containsAll(reclaim.getMembersList()),
            "Reclaim needs a QUARANTINED copy and a report from every member",
            enterState(mismatches.isEmpty() ? DELETED : DIVERGED).addAllMismatches(mismatches));
    return result.getRecord().getState() == QUARANTINED
        ? result.toBuilder().setRejectionCause(CommandResult.RejectionCause.MISSING_REPORT).build()
        : result;
  }

  private CommandResult applyPurge(NamespaceCommand command) {
    NamespaceCommand.Purge purge = command.getPurge();
    if (command.getFeatureLevel() >= FeatureLevel.RELEASE_0_4 && Admission.hasRecoveryFence(copy)) {
      return applyIf(false, "Purge needs a copy that is known to be current", copy.toBuilder());
    }
    if (purge.getRequiresNoRecoveryMark() && copy.getAttributes().getClosedBeforeRecovery()) {
      return applyIf(
          false, "Purge needs a copy that was closed after the last recovery", copy.toBuilder());
    }
    return applyIf(
        hasState(ACTIVE)
            && copy.getAttributes().getClosed()
            && copy.getPinEpoch() == 0
            && copy.getVersion() == purge.getVersion()
            && command.getTimeMillis() >= purge.getNotBeforeMillis(),
        "Purge needs an ACTIVE, closed, unpinned copy at the expected version, after its retention",
        enterState(DELETED).setPurged(true));
  }

  /**
   * After a Resolve, the move ends only once each member that it names has unlinked its replica.
   */
  private CommandResult applyKeepReplica(ReplicaReport report) {
    return applyIf(
        hasState(DELETED)
            && copy.hasSuccessor()
            && copy.getResolvedReportsCount() == 0
            && copy.getKeptReportsList().stream()
                .noneMatch(kept -> kept.getNodeId().equals(report.getNodeId())),
        "KeepReplica needs a reclaimed old copy without a Resolve or an earlier report of the member",
        copy.toBuilder().addKeptReports(report));
  }

  private CommandResult applyResolve(NamespaceCommand.Resolve resolve) {
    List<ReplicaReport> reports = resolve.getCurrentReportsList();
    boolean isUnchanged =
        !reports.isEmpty()
            && reports.stream().allMatch(CopyTransitions::isAnswered)
            && Set.copyOf(reports).equals(Set.copyOf(resolve.getExpectedReportsList()));
    return applyIf(
        (hasState(DIVERGED) || (hasState(DELETED) && copy.hasSuccessor())) && isUnchanged,
        "Resolve needs a DIVERGED copy whose replicas are all as the operator saw them",
        enterState(DELETED)
            .clearMismatches()
            .clearKeptReports()
            .clearResolvedReports()
            .addAllResolvedReports(reports));
  }

  private static boolean isAnswered(ReplicaReport report) {
    return report.getCondition() != ReplicaReport.Condition.UNREACHABLE;
  }

  private boolean hasState(CopyState state) {
    return copy.getState() == state;
  }

  private CopyRecord.Builder enterState(CopyState state) {
    return copy.toBuilder().setState(state).clearHistoryNumber();
  }

  private CopyRecord.Builder releasePin(CopyState state) {
    return enterState(state).clearPinEpoch().clearMinimumRemainderVersion().clearPinNamespace();
  }

  private CopyRecord.Builder advanceTo(ChangeRange range) {
    return replaceAttributes(copy.toBuilder(), range.getAttributes())
        .setVersion(range.getBaseVersion() + range.getChangesCount())
        .setDigest(range.getDigest());
  }

  /** Attributes without a name were read before SetName, or from a source that has none. */
  private static CopyRecord.Builder replaceAttributes(
      CopyRecord.Builder next, Attributes attributes) {
    String name = (attributes.getName().isEmpty() ? next.getAttributes() : attributes).getName();
    return setName(
        setVolumeSize(next.setAttributes(attributes), attributes.getVolumeSizeBytes()), name);
  }

  private static CopyRecord.Builder setVolumeSize(CopyRecord.Builder next, long sizeBytes) {
    if (sizeBytes != 0) {
      next.getSpecBuilder().setVolumeSizeBytes(sizeBytes);
      next.getAttributesBuilder().setVolumeSizeBytes(sizeBytes);
    }
    return next;
  }

  private static CopyRecord.Builder setName(CopyRecord.Builder next, String name) {
    return name.isEmpty()
        ? next
        : next.setAttributes(next.getAttributes().toBuilder().setName(name));
  }

  private CommandResult applyIf(boolean guard, String requirement, CopyRecord.Builder next) {
    if (guard) {
      return CommandResult.newBuilder().setRecord(next).build();
    }
    String rejection =
        "%s; copy %s is %s at version %d with pin epoch %d"
            .formatted(
                requirement,
                Copies.formatId(copy.getId()),
                copy.getState(),
                copy.getVersion(),
                copy.getPinEpoch());
    return CommandResult.newBuilder().setRecord(copy).setRejection(rejection).build();
  }
}

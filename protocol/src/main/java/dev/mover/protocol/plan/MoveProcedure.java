package dev.mover.protocol.plan;

import dev.mover.protocol.CommandResult;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.DirectoryResult;
import dev.mover.protocol.MoveProgress;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.Route;
import dev.mover.protocol.TransferRoundResponse;
import dev.mover.protocol.directory.Moves;
import dev.mover.protocol.namespace.Copies;
import java.util.HashMap;
import java.util.Map;

/**
 * One coordinator's attempt to finish a move. It folds replies into a {@link MoveView} for {@link
 * MovePlanner}, and holds nothing that a successor needs. Not thread-safe.
 */
public final class MoveProcedure {
  private static final int MAX_SEAL_MISMATCH_COUNT = 8;
  private static final int MAX_APPENDS_PER_PAUSE = 3;

  private final MovePolicy policy;
  private final boolean allowsRemainder;
  private final MoveProgress.Builder progress;
  private MoveRecord move;
  private CopyRecord source = CopyRecord.getDefaultInstance();
  private CopyRecord destination = CopyRecord.getDefaultInstance();
  private ResourceRecord resource = ResourceRecord.getDefaultInstance();
  private boolean caughtUp;
  private boolean cannotConverge;
  private boolean transferFailed;
  private long pauseDeadlineMillis;
  private int remainingAppendCount;
  private boolean sealRejectedInPause;
  private int sealMismatchCount;
  private boolean discardAttempted;
  private boolean purgeReported;
  private String abortReason = "";
  private boolean permanentFailure;
  private String failure = "";
  private long lastTransferAtMillis;

  /** A round has failed, and none has made progress since. */
  private boolean isStalled;

  private long lastTransferredBytes;

  /** {@code allowsRemainder} needs a destination at feature level 4. */
  public MoveProcedure(
      MoveRecord move, MovePolicy policy, boolean allowsRemainder, long nowMillis) {
    this.allowsRemainder = allowsRemainder;
    this.move = move;
    this.policy = policy;
    this.progress = MoveProgress.newBuilder().setStartedAtMillis(nowMillis);
    this.lastTransferAtMillis = nowMillis;
  }

  /** After {@link Plan.Wait}, call this again when the move's record changes or after a delay. */
  public Plan planNext(long nowMillis) {
    MoveView view =
        new MoveView(
            move,
            source,
            destination,
            caughtUp,
            transferFailed,
            getPauseBudgetMillis(nowMillis),
            allowsRemainder,
            abortReason,
            permanentFailure,
            discardAttempted,
            purgeReported,
            getProgress());
    Plan plan = MovePlanner.planMove(view, nowMillis);
    failure = "";
    if (!(plan instanceof Plan.Run run)) {
      caughtUp = false;
    } else if (progress.getFirstPauseAtMillis() == 0 && startsCutover(run.steps().getFirst())) {
      progress.setFirstPauseAtMillis(nowMillis);
    }
    return plan;
  }

  public void acceptReply(Step step, Reply reply, long nowMillis) {
    NamespaceCommand command = getCommand(step);
    discardAttempted |= command.hasDiscard();
    switch (reply) {
      case Reply.CopyReply(CommandResult result) -> acceptResult(command, result, nowMillis);
      case Reply.TransferReply(TransferRoundResponse response) -> acceptRound(response, nowMillis);
      case Reply.DirectoryReply(DirectoryResult result) -> {
        failure = result.getRejection();
        purgeReported |= ((Step.UpdateDirectory) step).command().hasRecordDeleted();
        resource = result.getResource();
        if (result.hasMove() || result.getNotFound()) {
          if (!failure.isEmpty()) {
            forgetCommit();
          }
          acceptMove(result.getMove());
        }
      }
      case Reply.Failure(String message) -> {
        failure = message;
        if (step instanceof Step.TransferRound
            || step instanceof Step.AppendRemainder
            || command.hasStage()) {
          acceptTransferFailure(nowMillis);
        }
      }
      case Reply.InspectReply _ -> throw new IllegalArgumentException("a move sends no Inspect");
    }
  }

  /**
   * Merges a directory record, which may be older than one that was accepted before. Returns
   * whether it changed the view.
   */
  public boolean acceptMove(MoveRecord record) {
    MoveRecord previous = move;
    if (Moves.isUnfinished(move)) {
      // Only a record from after the loss of the source has the resource's state at that time.
      move =
          (move.getSourceLost() && !record.getSourceLost() ? move : record)
              .toBuilder()
                  .setHold(move.getHold() && record.getHold())
                  .setCancelRequested(move.getCancelRequested() || record.getCancelRequested())
                  .setCommitted(move.getCommitted() || record.getCommitted())
                  .setSourceLost(move.getSourceLost() || record.getSourceLost())
                  .setDestinationLost(move.getDestinationLost() || record.getDestinationLost())
                  .build();
    }
    if (move.getSourceLost() && !previous.getSourceLost()) {
      // A Verify whose reply was lost decides between Recover and Discard, so it is read again.
      destination = CopyRecord.getDefaultInstance();
    }
    return !move.equals(previous);
  }

  /** Aborts the move unless it is sealed first. Its drain counts that as no attempt. */
  public void requestRelocation() {
    if (abortReason.isEmpty()) {
      abortReason = MovePlanner.RELOCATION_REASON;
    }
  }

  /** Returns why the latest plan made no progress, or an empty string. */
  public String getFailure() {
    return failure;
  }

  /** Returns whether writers are known to be waiting for this move. */
  public boolean isBlockingWriters() {
    return source.getState() == CopyState.PAUSED
        || (source.getState() == CopyState.SEALED && !Copies.wasActivated(destination));
  }

  /** Returns whether the writers outrun the copy however they are slowed. */
  public boolean cannotConverge() {
    return cannotConverge && !isInCutover();
  }

  public boolean isInCutover() {
    return source.getState() == CopyState.PAUSED || source.hasSuccessor() || move.getCommitted();
  }

  public MoveProgress getProgress() {
    return progress.build();
  }

  /** Call after {@link Plan.Done}. */
  public MoveOutcome getOutcome() {
    Map<Route, CopyRecord> records = new HashMap<>();
    if (source.hasId()) {
      records.put(move.getSource(), source);
    }
    if (Copies.wasActivated(destination)) {
      records.put(move.getDestination(), destination);
    }
    return new MoveOutcome(move, resource, records);
  }

  /** A recovery of the directory may have lost the CommitMove. Its next record shows that. */
  private void forgetCommit() {
    move = move.toBuilder().setCommitted(false).build();
  }

  private long getPauseBudgetMillis(long nowMillis) {
    if (sealRejectedInPause) {
      return 0;
    }
    if (source.getVersion() <= destination.getVersion()) {
      // Nothing remains to append, and Seal ends the pause as quickly as Resume.
      return Long.MAX_VALUE;
    }
    long limitMillis = policy.getPauseBudgetMillis(progress.getPauseCount());
    return remainingAppendCount > 0 ? Math.min(limitMillis, pauseDeadlineMillis - nowMillis) : 0;
  }

  private void acceptResult(NamespaceCommand command, CommandResult result, long nowMillis) {
    CopyRecord record = result.getRecord();
    boolean isReadBesideRound = !command.hasCopy() && destination.getState() == CopyState.STAGING;
    if (!isReadBesideRound && (record.equals(source) || record.equals(destination))) {
      failure =
          result.getRejection().isEmpty()
              ? "copy %s is still %s".formatted(Copies.formatId(record.getId()), record.getState())
              : result.getRejection();
    }
    boolean isSourceUnchanged = record.equals(source);
    acceptCopy(record, nowMillis);
    acceptSignsOfRecovery(command, result, isSourceUnchanged);
    if (command.hasSeal()
        && Copies.isPinnedBy(record, move.getDestination().getEpoch())
        && record.getVersion() <= command.getSeal().getVersion()) {
      failure = result.getRejection();
      sealRejectedInPause = true;
      caughtUp = false;
      if (++sealMismatchCount >= MAX_SEAL_MISMATCH_COUNT) {
        abortReason = "the source does not confirm the destination's digest: " + failure;
      }
    }
  }

  /** Drops the facts that a group has lost since it reported them. */
  private void acceptSignsOfRecovery(
      NamespaceCommand command, CommandResult result, boolean isSourceUnchanged) {
    CopyRecord record = result.getRecord();
    long epoch = move.getDestination().getEpoch();
    if (command.hasRetire() && Copies.isAbortedFor(record, epoch)) {
      forgetCommit();
    } else if (command.hasActivate() && record.getState() == CopyState.STAGING) {
      source = CopyRecord.getDefaultInstance();
    } else if (isSourceUnchanged
        && Copies.isPinnedBy(record, epoch)
        && destination.getState() == CopyState.DELETED
        && !Copies.wasActivated(destination)) {
      abortReason = "a recovery has discarded its destination";
    } else if ((command.hasPin() || command.hasStage())
        && !result.getRejection().isEmpty()
        && Copies.predictResult(record, command).getRejection().isEmpty()) {
      // Only the epoch floor rejects what the record allows, and it never falls.
      abortReason = result.getRejection();
    }
  }

  private void acceptCopy(CopyRecord record, long nowMillis) {
    if (record.getId().getEpoch() == move.getDestination().getEpoch()) {
      if (Copies.wasActivated(record) && progress.getActivatedAtMillis() == 0) {
        progress.setActivatedAtMillis(nowMillis).clearWriterLimitBytesPerSecond();
      }
      destination = record;
      return;
    }
    boolean isNewPause = record.getPauseNumber() != source.getPauseNumber();
    if (record.getState() == CopyState.PAUSED && isNewPause) {
      pauseDeadlineMillis = nowMillis + policy.getPauseBudgetMillis(progress.getPauseCount());
      remainingAppendCount = MAX_APPENDS_PER_PAUSE;
      sealRejectedInPause = false;
      progress.setPauseCount(progress.getPauseCount() + 1);
    } else if (record.getState() == CopyState.ACTIVE
        && (isNewPause || source.getState() == CopyState.PAUSED)) {
      if (progress.getPauseCount() > 0 && record.getPinEpoch() != 0) {
        failure = "the remainder did not fit pause " + record.getPauseNumber();
      }
      caughtUp = false;
    }
    source = record;
  }

  private void acceptRound(TransferRoundResponse response, long nowMillis) {
    CopyRecord previousDestination = destination;
    if (response.hasRecord()) {
      acceptCopy(response.getRecord(), nowMillis);
    }
    // The poll of a running round has no failure either, so that alone is no progress.
    isStalled &=
        !response.getCaughtUp()
            && response.getTransferredBytes() <= lastTransferredBytes
            && destination.getVersion() == previousDestination.getVersion();
    lastTransferredBytes = response.getTransferredBytes();
    progress
        .setTransferredBytes(
            Math.max(progress.getTransferredBytes(), response.getTransferredBytes()))
        .setTotalBytes(Math.max(progress.getTotalBytes(), response.getTotalBytes()))
        .setWriterLimitBytesPerSecond(response.getWriterLimitBytesPerSecond());
    remainingAppendCount--;
    caughtUp = response.getCaughtUp();
    cannotConverge = response.getCannotConverge();
    if (response.getFailure().isEmpty() || destination.getState() != CopyState.STAGING) {
      transferFailed = false;
      lastTransferAtMillis = isStalled ? lastTransferAtMillis : nowMillis;
      return;
    }
    failure = response.getFailure();
    acceptTransferFailure(nowMillis);
    if (response.getFailureIsPermanent()) {
      abortReason = failure;
      permanentFailure = true;
    }
  }

  /** A stalled move of a drain or a recovery is aborted, so that another route can be selected. */
  private void acceptTransferFailure(long nowMillis) {
    caughtUp = false;
    transferFailed = true;
    isStalled = true;
    remainingAppendCount = 0;
    if ((!move.getDrainId().isEmpty() || move.hasRecoverySource())
        && nowMillis - lastTransferAtMillis > policy.stallTimeout().toMillis()) {
      abortReason =
          "no progress for %d s: %s".formatted(policy.stallTimeout().toSeconds(), failure);
    }
  }

  private static boolean startsCutover(Step step) {
    return getCommand(step).hasPause() || getCommand(step).hasSeal();
  }

  private static NamespaceCommand getCommand(Step step) {
    return step instanceof Step.Execute execute
        ? execute.command()
        : NamespaceCommand.getDefaultInstance();
  }
}

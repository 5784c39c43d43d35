package dev.mover.protocol.plan;

import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryCommand.AbortMove;
import dev.mover.protocol.DirectoryCommand.CommitMove;
import dev.mover.protocol.DirectoryCommand.RecordRetired;
import dev.mover.protocol.DirectoryCommand.UpdateMove;
import dev.mover.protocol.MoveOrigin;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NamespaceCommand.Abort;
import dev.mover.protocol.NamespaceCommand.Pause;
import dev.mover.protocol.NamespaceCommand.Pin;
import dev.mover.protocol.NamespaceCommand.Recover;
import dev.mover.protocol.NamespaceCommand.Resume;
import dev.mover.protocol.NamespaceCommand.Retire;
import dev.mover.protocol.NamespaceCommand.Seal;
import dev.mover.protocol.NamespaceCommand.Stage;
import dev.mover.protocol.Route;
import dev.mover.protocol.directory.Moves;
import dev.mover.protocol.namespace.Copies;
import java.util.ArrayList;
import java.util.List;

/**
 * The next step of a move, as a pure function of a {@link MoveView}.
 *
 * <pre>
 * Pin + Stage → TransferRound… → Seal → Activate → CommitMove → Retire → RecordRetired
 *                          └ rejected: Pause → AppendRemainder → Seal | Resume → TransferRound…
 * before Seal: Abort → Discard → AbortMove
 * lost source:      [Stage → TransferRound… from an old copy →] Recover → CommitMove | Discard → AbortMove
 * lost destination: Abort → AbortMove | already sealed: CommitMove
 * </pre>
 *
 * <p>A stale view is harmless. A step is either guarded by the log that receives it, or depends on
 * a fact from another log that stays true once it is recorded: the source is sealed (Activate), the
 * destination is activated (CommitMove), the directory has committed (Retire), or the source has
 * aborted (Discard, AbortMove).
 */
final class MovePlanner {
  static final String RELOCATION_REASON = "another destination is several times as fast";

  private final MoveView view;
  private final MoveRecord move;
  private final long epoch;
  private final long nowMillis;
  private final CopyAddress source;
  private final CopyAddress destination;

  private MovePlanner(MoveView view, long nowMillis) {
    this.nowMillis = nowMillis;
    this.view = view;
    this.move = view.move();
    this.epoch = move.getDestination().getEpoch();
    this.source = new CopyAddress(move.getResourceId(), move.getSource());
    this.destination = new CopyAddress(move.getResourceId(), move.getDestination());
  }

  static Plan planMove(MoveView view, long nowMillis) {
    return new MovePlanner(view, nowMillis).planNextStep();
  }

  private Plan planNextStep() {
    if (!Moves.isUnfinished(move)) {
      return new Plan.Done();
    }
    if (move.getCommitted()) {
      return planRetirement();
    }
    if (move.getSourceLost()) {
      return planRecovery();
    }
    if (Copies.isSealedFor(view.source(), epoch)) {
      // A directory that has lost a move reuses its epoch. This destination is then never
      // activated.
      return view.source().getSuccessor().equals(move.getDestination())
          ? planActivation()
          : planCleanup();
    }
    if (isSourceRecordLost()) {
      return planWithoutSource();
    }
    if (view.source().getPurged() && !move.getCancelRequested() && !view.purgeReported()) {
      return planRecordPurge();
    }
    if (Copies.isAbortedFor(view.source(), epoch)) {
      return planCleanup();
    }
    if (!getAbortReason().isEmpty()) {
      return source.planCommand(
          command -> command.setAbort(Abort.newBuilder().setMoveEpoch(epoch)));
    }
    CopyState destinationState = view.destination().getState();
    if (!Copies.isPinnedBy(view.source(), epoch) || destinationState == CopyState.ABSENT) {
      return planPreparation();
    }
    if (destinationState != CopyState.STAGING) {
      // Another coordinator has sealed or aborted the move, and the source records which.
      return source.planRead();
    }
    return view.source().getState() == CopyState.PAUSED ? planInsidePause() : planTransfer();
  }

  /** If the destination is unreachable, the sweep discards its copy later. */
  private Plan planCleanup() {
    return isDiscarded() || view.discardAttempted() ? planAbortMove() : destination.planDiscard();
  }

  /** A move's source has been activated, unless a recovery of its namespace has lost that. */
  private boolean isSourceRecordLost() {
    return view.source().hasId() && !Copies.wasActivated(view.source());
  }

  /** The Seal may be lost too, so only the destination shows whether it holds later writes. */
  private Plan planWithoutSource() {
    if (Copies.wasActivated(view.destination())) {
      return planCommitMove();
    }
    if (isDiscarded()) {
      return planAbortMove();
    }
    return move.getCancelRequested()
        ? destination.planDiscard()
        : new Plan.Run(List.of(destination.createRead(), source.createRead()));
  }

  /** With the source gone, the destination's log decides between Recover and Discard. */
  private Plan planRecovery() {
    CopyRecord copy = view.destination();
    if (isDiscarded()) {
      return planAbortMove();
    }
    if (!copy.hasId()) {
      return destination.planRead();
    }
    if (Copies.wasActivated(copy)) {
      return planCommitMove();
    }
    if (Copies.isVerified(copy)) {
      // No other copy is as recent, so neither a hold nor a cancellation discards this one.
      return destination.planCommand(command -> command.setRecover(createRecover(copy)));
    }
    if (!getAbortReason().isEmpty()) {
      return destination.planDiscard();
    }
    return Plan.runStep(
        copy.getState() == CopyState.ABSENT
            ? createStage(move.getRecoverySource())
            : new Step.TransferRound(destination.namespace(), destination.id()));
  }

  /** The directory's closed hint counts only if it is newer than the copy. */
  private Recover createRecover(CopyRecord copy) {
    Recover.Builder recover =
        Recover.newBuilder()
            .setClosed(move.getResourceClosed())
            .setIsFromOldCopy(move.hasRecoverySource());
    if (move.hasResourceClosedVersion()) {
      recover.setName(move.getResourceName());
      if (!isHintNewer(copy)) {
        recover.setClosed(copy.getAttributes().getClosed());
      }
    }
    return recover.build();
  }

  /** Versions from before and after an earlier recovery are not comparable. */
  private boolean isHintNewer(CopyRecord copy) {
    if (move.getResourceClosedEpoch() == 0 && move.getResourceClosedVersion() == 0) {
      // A close has a version, unless a recovery by 0.2.0 has cleared it.
      return move.getResourceClosed();
    }
    return move.getResourceClosedVersion() > copy.getVersion()
        || copy.getPredecessor().getEpoch() < move.getResourceClosedEpoch();
  }

  private Plan planPreparation() {
    if (view.source().getState() == CopyState.PAUSED) {
      // A previous coordinator paused the source, and the destination does not answer.
      return planResume();
    }
    List<Step> steps = new ArrayList<>();
    if (!Copies.isPinnedBy(view.source(), epoch)) {
      Pin.Builder pin =
          Pin.newBuilder()
              .setMoveEpoch(epoch)
              .setAllowsRemainder(view.allowsRemainder())
              .setDestinationNamespace(destination.namespace());
      steps.add(source.createStep(command -> command.setPin(pin)));
    }
    if (view.destination().getState() == CopyState.ABSENT) {
      steps.add(createStage(move.getSource()));
    }
    if (move.getState() == MoveRecord.State.QUEUED) {
      steps.add(createStateUpdate(MoveRecord.State.COPYING));
    }
    return new Plan.Run(steps);
  }

  private Plan planTransfer() {
    if (!view.caughtUp() || !Copies.isVerified(view.destination())) {
      Step round = new Step.TransferRound(destination.namespace(), destination.id());
      // Every round fails if another coordinator crashed after Abort, and only the source shows it.
      return new Plan.Run(
          view.transferFailed() ? List.of(round, source.createRead()) : List.of(round));
    }
    if (move.getHold()) {
      return move.getState() == MoveRecord.State.HELD
          ? new Plan.Wait("waiting for `move release`")
          : Plan.runStep(createStateUpdate(MoveRecord.State.HELD));
    }
    // A later write is known only if a Seal could not store it as its remainder.
    if (view.source().getVersion() <= view.destination().getVersion()) {
      return planSeal();
    }
    Pause.Builder pause =
        Pause.newBuilder().setMoveEpoch(epoch).setPauseNumber(view.source().getPauseNumber() + 1);
    return source.planCommand(command -> command.setPause(pause));
  }

  private Plan planInsidePause() {
    if (view.pauseBudgetMillis() > 0 && Copies.isVerified(view.destination())) {
      return view.source().getVersion() <= view.destination().getVersion()
          ? planSeal()
          : Plan.runStep(
              new Step.AppendRemainder(
                  destination.namespace(), destination.id(), view.pauseBudgetMillis()));
    }
    return planResume();
  }

  private Plan planResume() {
    Resume.Builder resume = Resume.newBuilder().setPauseNumber(view.source().getPauseNumber());
    return source.planCommand(command -> command.setResume(resume));
  }

  private Plan planSeal() {
    Seal.Builder seal =
        Seal.newBuilder()
            .setDestination(move.getDestination())
            .setVersion(view.destination().getVersion())
            .setDigest(view.destination().getDigest());
    return source.planCommand(command -> command.setSeal(seal));
  }

  private Plan planActivation() {
    if (!move.getDestinationLost() && !Copies.wasActivated(view.destination())) {
      Step activate =
          new Step.Execute(destination.namespace(), Copies.createActivation(view.source()));
      // A source that has lost the Seal discards the destination, and then aborts the move.
      return new Plan.Run(
          isDiscarded() ? List.of(activate, source.createRead()) : List.of(activate));
    }
    return planCommitMove();
  }

  private Plan planCommitMove() {
    CommitMove.Builder commit =
        CommitMove.newBuilder().setMoveId(move.getId()).setProgress(view.progress());
    if (move.hasResourceClosedVersion()) {
      commit
          .getDestinationBuilder()
          .setRecovered(view.destination().getRecovered())
          .setClosed(view.destination().getAttributes().getClosed());
    }
    return Plan.updateDirectory(DirectoryCommand.newBuilder().setCommitMove(commit));
  }

  private Plan planRetirement() {
    boolean isRetired =
        Copies.isSealedFor(view.source(), epoch) && view.source().getState() != CopyState.SEALED;
    if (!isRetired && !move.getSourceLost() && !isSourceRecordLost()) {
      return source.planCommand(
          command ->
              command.setRetire(
                  Retire.newBuilder().setMoveEpoch(epoch).setCoordinatorTimeMillis(nowMillis)));
    }
    return Plan.updateDirectory(
        DirectoryCommand.newBuilder()
            .setRecordRetired(RecordRetired.newBuilder().setMoveId(move.getId())));
  }

  /** Until the directory knows of the purge, a drain would retry the resource and then fail. */
  private Plan planRecordPurge() {
    return Plan.updateDirectory(
        DirectoryCommand.newBuilder()
            .setRecordDeleted(
                DirectoryCommand.RecordDeleted.newBuilder()
                    .setCopy(source.id())
                    .setPurged(true)
                    .setHistoryNumber(view.source().getHistoryNumber())
                    .setReplicasRemain(true)));
  }

  private Plan planAbortMove() {
    String reason = getAbortReason();
    return Plan.updateDirectory(
        DirectoryCommand.newBuilder()
            .setAbortMove(
                AbortMove.newBuilder()
                    .setMoveId(move.getId())
                    .setReason(reason.isEmpty() ? "aborted by a previous coordinator" : reason)
                    .setDestinationFenced(move.getSourceLost() && isDiscarded())
                    .setPermanent(view.permanentFailure())
                    .setIsRelocation(reason.equals(RELOCATION_REASON))
                    .setProgress(view.progress())));
  }

  private boolean isDiscarded() {
    return move.getDestinationLost() || view.destination().getState() == CopyState.DELETED;
  }

  private String getAbortReason() {
    if (move.getDestinationLost()) {
      return "namespace " + destination.namespace() + " is lost";
    }
    if (move.getSourceLost() && !move.hasRecoverySource()) {
      return "namespace " + source.namespace() + " is lost";
    }
    if (view.source().getPurged()) {
      return "the resource was purged";
    }
    if (view.source().hasSuccessor()) {
      return "the source has already moved to " + view.source().getSuccessor().getNamespace();
    }
    return move.getCancelRequested() ? "cancelled" : view.abortReason();
  }

  private Step createStage(Route predecessor) {
    Stage.Builder stage =
        Stage.newBuilder()
            .setSpec(move.getSpec())
            .setSource(predecessor)
            .setName(move.getResourceName())
            .setOrigin(
                MoveOrigin.newBuilder()
                    .setMoveId(move.getId())
                    .setHold(move.getHold())
                    .setDrainId(move.getDrainId()));
    return destination.createStep(command -> command.setStage(stage));
  }

  private Step createStateUpdate(MoveRecord.State state) {
    UpdateMove.Builder update =
        UpdateMove.newBuilder()
            .setMoveId(move.getId())
            .setState(state)
            .setProgress(view.progress());
    return new Step.UpdateDirectory(DirectoryCommand.newBuilder().setUpdateMove(update).build());
  }
}

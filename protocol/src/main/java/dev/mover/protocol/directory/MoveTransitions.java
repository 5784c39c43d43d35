package dev.mover.protocol.directory;

import static dev.mover.protocol.directory.GuardException.require;
import static dev.mover.protocol.directory.GuardException.requireFound;
import static dev.mover.protocol.directory.GuardException.requireIdentifier;

import dev.mover.protocol.CopyLocation.Role;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryCommand.AbortMove;
import dev.mover.protocol.DirectoryCommand.BeginMove;
import dev.mover.protocol.DirectoryCommand.CommitMove;
import dev.mover.protocol.DirectoryCommand.SetClosed;
import dev.mover.protocol.DirectoryCommand.UpdateMove;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.MoveProgress;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.MoveRecord.State;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.Route;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;

/**
 * The directory's part of a move. The source's Seal decides a move; the directory allocates its
 * epoch and then records the decision.
 *
 * <pre>
 * open (QUEUED, COPYING, HELD, CUTOVER) -AbortMove-> ABORTED
 * open -CommitMove-> committed (CUTOVER) -RecordRetired-> SWITCHED -> [DIVERGED ->] COMPLETED
 * </pre>
 *
 * <p>A resource has at most one open move, each move has a higher epoch than all before it, and
 * only the open move can change the route. So the route's epoch never decreases. A delayed
 * duplicate finds that its move has advanced or is pruned, and changes nothing.
 */
final class MoveTransitions {
  private final DirectoryTables tables;
  private final NamespaceTransitions namespaces;
  private final DrainProgress drainProgress;

  MoveTransitions(
      DirectoryTables tables, NamespaceTransitions namespaces, DrainProgress drainProgress) {
    this.tables = tables;
    this.namespaces = namespaces;
    this.drainProgress = drainProgress;
  }

  void beginMove(DirectoryCommand command, boolean isRecovery) throws GuardException {
    BeginMove begin = command.getBeginMove();
    Optional<MoveRecord> existing = tables.moves.find(begin.getMoveId());
    if (existing.isPresent()) {
      require(
          existing.get().getResourceId().equals(begin.getResourceId()),
          "move id %s belongs to %s",
          begin.getMoveId(),
          existing.get().getResourceName());
      return;
    }
    ResourceRecord resource =
        requireFound(
            tables.resources.find(begin.getResourceId()), "resource", begin.getResourceId());
    boolean reservesSpace =
        command.getFeatureLevel() >= FeatureLevel.RELEASE_0_4 && begin.hasMaxAllocatedBytes();
    requireMovable(resource, begin, reservesSpace);
    if (DirectoryCommands.hasRevisedRules(command) && !isRecovery) {
      NamespaceRecord source = tables.namespaces.get(resource.getRoute().getNamespace());
      // A drain's move waits instead, because a namespace that is only LOST may return.
      if (begin.getDrainId().isEmpty() || Namespaces.isFenced(source)) {
        NamespaceTransitions.requireNormal(source);
      }
    }

    Route destination =
        Route.newBuilder()
            .setNamespace(begin.getDestination())
            .setEpoch(Math.max(resource.getLastEpoch(), tables.getEpochFloor()) + 1)
            .build();
    ResourceRecord.Builder updated =
        resource.toBuilder().setLastEpoch(destination.getEpoch()).setOpenMoveId(begin.getMoveId());
    Resources.putCopy(updated, destination, Role.STAGING, begin.getMoveId());
    tables.putResource(updated);
    MoveRecord.Builder move =
        MoveRecord.newBuilder()
            .setId(begin.getMoveId())
            .setSequence(tables.incrementCounter(DirectoryTables.MOVE_SEQUENCE))
            .setResourceId(resource.getId())
            .setResourceName(resource.getName())
            .setSpec(resource.getSpec())
            .setSource(resource.getRoute())
            .setDestination(destination)
            .setState(begin.getDrainId().isEmpty() ? State.QUEUED : State.COPYING)
            .setHold(begin.getHold())
            .setReservedBytes(reservesSpace ? begin.getSizeBytes() : 0)
            .setDrainId(begin.getDrainId())
            .setCreatedAtMillis(command.getTimeMillis());
    if (command.getFeatureLevel() >= FeatureLevel.RELEASE_0_4 && begin.getSizeBytes() > 0) {
      move.getProgressBuilder().setTotalBytes(begin.getSizeBytes());
    }
    tables.putMove(move);
    drainProgress.markChanged(destination.getNamespace());
    if (begin.getDrainId().isEmpty()) {
      appendEvent(command, "move.start", move.build());
    } else {
      drainProgress.recordMoveBegun(move.build());
    }
  }

  private void requireMovable(ResourceRecord resource, BeginMove begin, boolean reservesSpace)
      throws GuardException {
    String name = resource.getName();
    Route source = resource.getRoute();
    requireIdentifier("move id", begin.getMoveId());
    require(
        !tables.prunedMoveIds.contains(begin.getMoveId()), "move %s is ABORTED", begin.getMoveId());
    require(Resources.isLive(resource), "%s is %s and cannot move", name, resource.getState());
    require(
        resource.getOpenMoveId().isEmpty(),
        "%s already has the open move %s",
        name,
        resource.getOpenMoveId());
    require(
        begin.getExpectedSourceEpoch() == 0 || begin.getExpectedSourceEpoch() == source.getEpoch(),
        "%s has epoch %d, expected %d",
        name,
        source.getEpoch(),
        begin.getExpectedSourceEpoch());
    require(
        !source.getNamespace().equals(begin.getDestination()),
        "%s is already in namespace %s",
        name,
        source.getNamespace());
    NamespaceRecord destination = namespaces.requireOpen(begin.getDestination());
    PlacementTransitions.requirePermitted(tables, destination, name);
    PlacementTransitions.requirePermitted(tables, destination, resource.getPendingName());
    require(
        !reservesSpace
            || destination.getArrivedBytes() + destination.getReservedBytes() + begin.getSizeBytes()
                <= begin.getMaxAllocatedBytes(),
        "other moves have reserved the free space of namespace %s",
        destination.getName());
    require(
        !tables.listUnreadNamespaces().contains(source.getNamespace()),
        "%s",
        Namespaces.describeUnread(List.of(source.getNamespace())));
    if (!begin.getDrainId().isEmpty()) {
      drainProgress.requireMoveAllowed(begin.getDrainId(), resource);
    }
  }

  void updateMove(UpdateMove update) throws GuardException {
    MoveRecord move = requireMove(update.getMoveId());
    State state = update.getState();
    require(
        EnumSet.of(State.STATE_UNSPECIFIED, State.COPYING, State.HELD, State.CUTOVER)
            .contains(state),
        "UpdateMove cannot set state %s",
        state);
    if (Moves.isOpen(move)) {
      boolean keepState =
          state == State.STATE_UNSPECIFIED || (state == State.HELD && !move.getHold());
      tables.putMove(
          mergeProgress(move, update.getProgress()).setState(keepState ? move.getState() : state));
    }
  }

  void releaseMove(DirectoryCommand command) throws GuardException {
    MoveRecord move = requireMove(command.getReleaseMove().getMoveId());
    require(
        move.getState() != State.ABORTED,
        "move %s is ABORTED: %s",
        move.getId(),
        move.getFailureReason());
    if (Moves.isOpen(move) && move.getHold()) {
      require(!move.getCancelRequested(), "move %s is being cancelled", move.getId());
      tables.putMove(
          markOperatorRequest(command, move)
              .setHold(false)
              .setState(move.getState() == State.HELD ? State.COPYING : move.getState()));
      appendEvent(command, "move.release", move);
    }
  }

  void cancelMove(DirectoryCommand command) throws GuardException {
    MoveRecord move = requireMove(command.getCancelMove().getMoveId());
    require(
        !move.getCommitted(),
        "move %s has switched to %s and cannot be cancelled",
        move.getId(),
        move.getDestination().getNamespace());
    if (Moves.isOpen(move) && !move.getCancelRequested()) {
      requestCancellation(markOperatorRequest(command, move).build());
      appendEvent(command, "move.cancel", move);
    }
  }

  private static MoveRecord.Builder markOperatorRequest(DirectoryCommand command, MoveRecord move) {
    return move.toBuilder()
        .setHasOperatorRequest(
            move.getHasOperatorRequest() || DirectoryCommands.hasRevisedRules(command));
  }

  void requestCancellation(MoveRecord move) {
    tables.putMove(move.toBuilder().setCancelRequested(true));
  }

  void commitMove(CommitMove commit, long timeMillis) throws GuardException {
    MoveRecord move = requireMove(commit.getMoveId());
    if (move.getCommitted()) {
      return;
    }
    long closedVersion = tables.resources.get(move.getResourceId()).getClosedVersion();
    switchRoute(mergeProgress(move, commit.getProgress()).build());
    if (commit.hasDestination()) {
      ResourceRecord resource = tables.resources.get(move.getResourceId());
      // Only a recovery lowers the version. No client reaches its copy before the route switches.
      SetClosed hint =
          SetClosed.newBuilder().setClosed(commit.getDestination().getClosed()).build();
      tables.putResource(
          commit.getDestination().getRecovered()
              ? Resources.applyClosedHint(resource, hint, timeMillis)
                  .setClosedEpoch(move.getDestination().getEpoch())
              : resource.toBuilder().setClosedVersion(closedVersion));
    }
  }

  /** Commits a move whose destination is activated. A hold or cancel request cannot prevent it. */
  void switchRoute(MoveRecord move) throws GuardException {
    ResourceRecord resource = tables.resources.get(move.getResourceId());
    require(
        resource.getOpenMoveId().equals(move.getId()),
        "move %s is %s and cannot be committed",
        move.getId(),
        move.getState());
    require(Resources.isLive(resource), "the source of move %s is purged", move.getId());
    ResourceRecord.Builder updated =
        resource.toBuilder().setRoute(move.getDestination()).clearOpenMoveId();
    if (move.hasResourceClosedVersion()) {
      updated.clearClosedVersion();
    }
    Resources.putCopy(updated, move.getSource(), Role.OLD, move.getId());
    Resources.putCopy(updated, move.getDestination(), Role.CURRENT, "");
    tables.putResource(updated);
    tables.putMove(move.toBuilder().setCommitted(true).setState(State.CUTOVER));
    drainProgress.recordMoveCommitted(move);
  }

  void recordRetired(String moveId, long timeMillis) throws GuardException {
    MoveRecord move = requireMove(moveId);
    require(move.getCommitted(), "move %s is %s and not committed", moveId, move.getState());
    if (Moves.isUnfinished(move)) {
      tables.putMove(move.toBuilder().setState(State.SWITCHED).setSwitchedAtMillis(timeMillis));
      drainProgress.recordMoveSwitched(move);
    }
  }

  /** Records that the source is deleted or diverged, either of which implies that it retired. */
  void finishMove(String moveId, State state, String reason, long timeMillis)
      throws GuardException {
    recordRetired(moveId, timeMillis);
    tables.putMove(
        tables.moves.get(moveId).toBuilder()
            .setState(state)
            .setFailureReason(reason)
            .setFinishedAtMillis(timeMillis));
  }

  void abortMove(AbortMove abort, long timeMillis) throws GuardException {
    MoveRecord move = requireMove(abort.getMoveId());
    require(!move.getCommitted(), "move %s is committed and cannot be aborted", move.getId());
    if (!Moves.isOpen(move)) {
      return;
    }
    require(
        !move.getSourceLost() || abort.getDestinationFenced(),
        "the source of move %s is lost, so its destination must be discarded first",
        move.getId());
    ResourceRecord.Builder resource =
        tables.resources.get(move.getResourceId()).toBuilder().clearOpenMoveId();
    Resources.putCopy(resource, move.getDestination(), Role.ABORTED, move.getId());
    tables.putResource(resource);
    tables.putMove(
        mergeProgress(move, abort.getProgress())
            .setState(State.ABORTED)
            .setFailureReason(abort.getReason())
            .setFinishedAtMillis(timeMillis));
    drainProgress.recordMoveAborted(move, abort);
  }

  private MoveRecord requireMove(String id) throws GuardException {
    return requireFound(tables.moves.find(id), "move", id);
  }

  private void appendEvent(DirectoryCommand command, String action, MoveRecord move) {
    tables.appendEvent(
        command,
        action,
        move.getResourceName(),
        "move "
            + move.getId()
            + " from "
            + move.getSource().getNamespace()
            + " to "
            + move.getDestination().getNamespace());
  }

  private static MoveRecord.Builder mergeProgress(MoveRecord move, MoveProgress report) {
    MoveProgress recorded = move.getProgress();
    MoveProgress firstTimes =
        MoveProgress.newBuilder()
            .setStartedAtMillis(recorded.getStartedAtMillis())
            .setFirstPauseAtMillis(recorded.getFirstPauseAtMillis())
            .build();
    return move.toBuilder()
        .setProgress(
            recorded.toBuilder()
                .clearDetail()
                .clearWriterLimitBytesPerSecond()
                .mergeFrom(report)
                .mergeFrom(firstTimes));
  }
}

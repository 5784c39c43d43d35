package dev.mover.protocol.directory;

import static dev.mover.protocol.directory.GuardException.require;
import static dev.mover.protocol.directory.Table.joinKey;

import dev.mover.protocol.DirectoryCommand.AbortMove;
import dev.mover.protocol.DrainFailure;
import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.DrainRecord.State;
import dev.mover.protocol.DrainRecordOrBuilder;
import dev.mover.protocol.MoveProgress;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.Route;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Maintains the counts and failures of drains, and ends them.
 *
 * <p>A drain closes its namespace in the command that starts it. After that, only a reservation or
 * an inbound move that began earlier can add a resource, and both count as remaining. So a drain
 * with none remaining has left nothing that the directory knows of. It is COMPLETED once the
 * namespace's own log and disks confirm that.
 */
final class DrainProgress {
  static final int MAX_ATTEMPT_COUNT = 3;

  private final DirectoryTables tables;

  /** The namespaces whose counts the current command may have changed. */
  private final Set<String> changedNamespaces = new TreeSet<>();

  DrainProgress(DirectoryTables tables) {
    this.tables = tables;
  }

  /** Returns whether {@code drain} should begin a move of {@code resource}. */
  boolean isCandidate(DrainRecordOrBuilder drain, ResourceRecord resource) {
    String key = joinKey(drain.getNamespace(), resource.getId());
    return Resources.isLive(resource)
        && resource.getOpenMoveId().isEmpty()
        && resource.getRoute().getNamespace().equals(drain.getNamespace())
        && (!drain.getPartial() || tables.drainTargets.contains(key))
        && tables.drainFailures.find(key).filter(DrainFailure::getPermanent).isEmpty();
  }

  void requireMoveAllowed(String drainId, ResourceRecord resource) throws GuardException {
    String namespace = resource.getRoute().getNamespace();
    DrainRecord drain = tables.drains.find(namespace).orElse(DrainRecord.getDefaultInstance());
    require(
        drain.getId().equals(drainId),
        "drain %s is not the latest drain of %s",
        drainId,
        namespace);
    require(
        drain.getState() == State.RUNNING, "the drain of %s is %s", namespace, drain.getState());
    require(
        drain.getActiveCount() < drain.getConcurrency(),
        "the drain of %s has reached its concurrency of %d",
        namespace,
        drain.getConcurrency());
    require(
        isCandidate(drain, resource),
        "%s has failed or is not part of the drain of %s",
        resource.getName(),
        namespace);
  }

  void recordMoveBegun(MoveRecord move) {
    updateDrain(move.getSource(), drain -> drain.setActiveCount(drain.getActiveCount() + 1));
  }

  void recordMoveCommitted(MoveRecord move) {
    updateDrain(move.getSource(), drain -> removeFailure(drain, move.getResourceId()));
  }

  void recordMoveSwitched(MoveRecord move) {
    updateDrain(
        move.getSource(),
        drain -> {
          boolean ownMove = drain.getId().equals(move.getDrainId());
          if (ownMove) {
            drain.setActiveCount(drain.getActiveCount() - 1);
          }
          boolean counted =
              drain.getPartial()
                  ? !hasReturned(move) && removeTarget(drain, move.getResourceId())
                  : ownMove || drain.getState() != State.CANCELLED;
          if (counted) {
            MoveProgress progress = move.getProgress();
            drain
                .setMovedCount(drain.getMovedCount() + 1)
                .setMovedBytes(
                    drain.getMovedBytes()
                        + Math.max(progress.getTransferredBytes(), progress.getTotalBytes()));
          }
        });
  }

  void recordMoveAborted(MoveRecord move, AbortMove abort) {
    markChanged(move.getDestination().getNamespace());
    updateDrain(
        move.getSource(),
        drain -> {
          if (drain.getId().equals(move.getDrainId())) {
            drain.setActiveCount(drain.getActiveCount() - 1);
            // After a new rule has cancelled the move, another destination may be permitted.
            boolean isPermanent =
                (abort.getPermanent() || move.getCancelRequested())
                    && !PlacementTransitions.isForbidden(tables, move);
            if (isPermanent || !abort.getIsRelocation()) {
              addFailure(
                  drain,
                  tables.resources.get(move.getResourceId()),
                  abort.getReason(),
                  isPermanent);
            }
          }
        });
  }

  /** Records that {@code resource} was purged, or that its creation was aborted. */
  void recordResourceRemoved(ResourceRecord resource) {
    updateDrain(
        resource.getRoute(),
        drain -> {
          removeFailure(drain, resource.getId());
          removeTarget(drain, resource.getId());
        });
  }

  void recordPermanentFailure(String drainId, ResourceRecord resource, String reason) {
    updateDrain(
        resource.getRoute(),
        drain -> {
          if (drain.getId().equals(drainId)) {
            addFailure(drain, resource, reason, true);
          }
        });
  }

  /** Fails an unfinished drain as a whole, until it is resumed. */
  void failDrain(String namespace, String reason, long timeMillis) {
    tables
        .drains
        .find(namespace)
        .filter(Drains::isUnfinished)
        .map(drain -> Drains.endDrain(drain, State.FAILED, reason, timeMillis))
        .ifPresent(drain -> tables.drains.put(namespace, drain));
  }

  void markChanged(String namespace) {
    changedNamespaces.add(namespace);
  }

  /** Runs after each command: updates the remaining counts, and ends the drains that are done. */
  void updateStates(long timeMillis) {
    for (String namespace : changedNamespaces) {
      findIncompleteDrain(namespace).ifPresent(drain -> updateState(drain.toBuilder(), timeMillis));
    }
    changedNamespaces.clear();
  }

  private void updateState(DrainRecord.Builder drain, long timeMillis) {
    if (!drain.getPartial()) {
      NamespaceRecord namespace = tables.namespaces.get(drain.getNamespace());
      drain.setRemainingCount(
          namespace.getResourceCount()
              + namespace.getInboundMoveCount()
              + namespace.getRetiringMoveCount());
    }
    if (drain.getState() != State.CANCELLED
        && drain.getFailureReason().isEmpty()
        && drain.getActiveCount() == 0
        && drain.getRemainingCount() == drain.getFailedCount()) {
      State state = drain.getFailedCount() == 0 ? State.COMPLETED : State.FAILED;
      if (state == State.COMPLETED && drain.getNeedsConfirmation()) {
        if (drain.getState() == State.FAILED) {
          drain.setState(State.RUNNING).clearFinishedAtMillis();
        }
      } else if (state != drain.getState()) {
        drain.setState(state).setFinishedAtMillis(timeMillis);
      }
    }
    tables.drains.put(drain.getNamespace(), drain.build());
  }

  private boolean hasReturned(MoveRecord move) {
    ResourceRecord resource = tables.resources.get(move.getResourceId());
    return Resources.isLive(resource)
        && resource.getRoute().getNamespace().equals(move.getSource().getNamespace());
  }

  private void addFailure(
      DrainRecord.Builder drain, ResourceRecord resource, String reason, boolean permanent) {
    if (!Drains.isUnfinished(drain) || !isCandidate(drain, resource)) {
      return;
    }
    String key = joinKey(drain.getNamespace(), resource.getId());
    int attemptCount =
        tables.drainFailures.find(key).map(DrainFailure::getAttemptCount).orElse(0) + 1;
    DrainFailure failure =
        DrainFailure.newBuilder()
            .setResourceId(resource.getId())
            .setResourceName(resource.getName())
            .setReason(reason)
            .setAttemptCount(attemptCount)
            .setPermanent(permanent || attemptCount >= MAX_ATTEMPT_COUNT)
            .build();
    tables.drainFailures.put(key, failure);
    if (failure.getPermanent()) {
      drain.setFailedCount(drain.getFailedCount() + 1);
    }
  }

  private void removeFailure(DrainRecord.Builder drain, String resourceId) {
    String key = joinKey(drain.getNamespace(), resourceId);
    tables
        .drainFailures
        .find(key)
        .ifPresent(
            failure -> {
              tables.drainFailures.delete(key);
              drain.setFailedCount(drain.getFailedCount() - (failure.getPermanent() ? 1 : 0));
            });
  }

  private boolean removeTarget(DrainRecord.Builder drain, String resourceId) {
    String key = joinKey(drain.getNamespace(), resourceId);
    boolean listed = tables.drainTargets.contains(key);
    if (listed) {
      tables.drainTargets.delete(key);
      drain.setRemainingCount(drain.getRemainingCount() - 1);
    }
    return listed;
  }

  private void updateDrain(Route route, Consumer<DrainRecord.Builder> update) {
    findIncompleteDrain(route.getNamespace())
        .map(DrainRecord::toBuilder)
        .ifPresent(
            drain -> {
              update.accept(drain);
              tables.drains.put(drain.getNamespace(), drain.build());
              markChanged(drain.getNamespace());
            });
  }

  private Optional<DrainRecord> findIncompleteDrain(String namespace) {
    return tables.drains.find(namespace).filter(drain -> drain.getState() != State.COMPLETED);
  }
}

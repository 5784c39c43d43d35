package dev.mover.coordinator;

import dev.mover.directory.ClusterWorkReader;
import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.LiveMovesRequest;
import dev.mover.protocol.LiveMovesResponse;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.plan.ClusterWork;
import dev.mover.protocol.plan.DrainAdmission;
import dev.mover.runtime.failure.ThreadFailures;
import java.io.Closeable;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Starts and stops drivers so that they match this coordinator's share of the directory's
 * unfinished moves and drains, and delivers operators' requests to them.
 */
final class WorkDispatcher implements Closeable {
  /** Further moves that operators start stay QUEUED. Held moves and drains do not count. */
  private static final int MAX_SINGLE_MOVES = 128;

  private final String nodeId;
  private final ClusterAccess cluster;
  private final MoveRegistry moves;
  private final ForkDispatcher forks;
  private final DrainReclaimer reclaimer;
  private final Map<String, DrainDriver> drainsById = new ConcurrentHashMap<>();
  private long workToken;
  private boolean hasQueuedMoves;
  private boolean closed;

  WorkDispatcher(
      String nodeId,
      ClusterAccess cluster,
      MoveRegistry moves,
      ForkDispatcher forks,
      DrainReclaimer reclaimer) {
    this.forks = forks;
    this.reclaimer = reclaimer;
    this.nodeId = nodeId;
    this.cluster = cluster;
    this.moves = moves;
  }

  /** Waits up to a second for an operator's command, then dispatches. One thread calls this. */
  void dispatchWork() throws IOException {
    if (!hasQueuedMoves) {
      workToken = cluster.directory().awaitWorkChange(workToken);
    }
    // Taken before the listing: only then does absence from it show that a move has finished.
    Map<String, MoveDriver> driversById = new HashMap<>();
    moves.getDrivers().forEach(driver -> driversById.put(driver.getMove().getId(), driver));
    long finishedCount = moves.getFinishedCount();
    ClusterWork work =
        ClusterWorkReader.readWork(cluster.directory(), cluster.topology().getNamespaces());
    List<MoveRecord> unfinishedMoves = work.unfinishedMoves();
    List<DrainRecord> drains = work.drains();
    moves.forgetReopenedMoves(unfinishedMoves, finishedCount);
    WorkOwnership ownership = cluster.getOwnership(nodeId);
    synchronized (this) {
      if (!closed) {
        dispatchDrains(drains.stream().filter(ownership::ownsDrain).toList(), work);
        dispatchMoves(
            unfinishedMoves.stream().filter(move -> ownership.ownsMove(move, drains)).toList(),
            driversById);
      }
    }
    forks.dispatchForks(ownership);
  }

  @Override
  public synchronized void close() {
    closed = true;
    forks.close();
    reclaimer.setOwnedNamespaces(Set.of());
    drainsById.values().forEach(DrainDriver::requestStop);
  }

  /** Adds the state of the drain of the request's source, if this coordinator runs it. */
  LiveMovesResponse describeWork(LiveMovesRequest request) {
    LiveMovesResponse.Builder response = moves.describeMoves(request).toBuilder();
    for (DrainDriver driver : drainsById.values()) {
      if (driver.getNamespace().equals(request.getSourceNamespace())) {
        response.setDrain(driver.describeDrain());
      }
    }
    return response.build();
  }

  private void dispatchDrains(List<DrainRecord> drains, ClusterWork work) {
    DrainAdmission admission = new DrainAdmission(work);
    reclaimer.setOwnedNamespaces(
        drains.stream().map(DrainRecord::getNamespace).collect(Collectors.toSet()));
    Set<String> obsoleteIds = new HashSet<>(drainsById.keySet());
    for (DrainRecord drain : drains) {
      if (drain.getState() == DrainRecord.State.RUNNING
          || drain.getState() == DrainRecord.State.PAUSED) {
        obsoleteIds.remove(drain.getId());
        DrainAdmission.Decision decision = admission.getDecision(drain);
        drainsById
            .computeIfAbsent(drain.getId(), _ -> startDrain(decision, work))
            .acceptDrain(decision, work);
      }
    }
    obsoleteIds.forEach(id -> Objects.requireNonNull(drainsById.remove(id)).requestStop());
  }

  private DrainDriver startDrain(DrainAdmission.Decision decision, ClusterWork work) {
    DrainDriver driver = new DrainDriver(decision.drain(), cluster, moves);
    driver.acceptDrain(decision, work);
    Thread.ofVirtual()
        .name("drain-" + driver.getNamespace())
        .start(ThreadFailures.wrapCriticalTask(driver::runDrain));
    return driver;
  }

  private void dispatchMoves(List<MoveRecord> ownedMoves, Map<String, MoveDriver> driversById) {
    long singleMoveCount =
        ownedMoves.stream()
            .filter(move -> move.getDrainId().isEmpty() && driversById.containsKey(move.getId()))
            .filter(move -> move.getState() != MoveRecord.State.HELD)
            .count();
    for (MoveRecord move : ownedMoves) {
      MoveDriver driver = driversById.remove(move.getId());
      DrainDriver drain = drainsById.get(move.getDrainId());
      if (driver != null) {
        driver.acceptMove(move);
      } else if (drain != null) {
        drain.driveMove(move);
      } else if (move.getState() != MoveRecord.State.QUEUED
          || move.getCancelRequested()
          || singleMoveCount++ < MAX_SINGLE_MOVES) {
        moves.startDriver(move, MoveObserver.NONE, () -> {});
      }
    }
    hasQueuedMoves = singleMoveCount > MAX_SINGLE_MOVES;
    driversById.values().forEach(MoveDriver::requestStop);
  }
}

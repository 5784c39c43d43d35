package dev.mover.coordinator;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.DirectoryResult;
import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.ListCopiesRequest;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.ReconcileRequest;
import dev.mover.protocol.TransferRoundRequest;
import dev.mover.protocol.directory.Drains;
import dev.mover.protocol.plan.DrainScheduler;
import dev.mover.protocol.plan.DrainScheduler.Candidate;
import dev.mover.protocol.plan.NamespaceContents;
import dev.mover.protocol.plan.Reply;
import dev.mover.protocol.plan.Step;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.runtime.RandomIds;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one {@link DrainScheduler}. A move that ends begins the next at once; a periodic task lists
 * the remaining resources whenever the queue is empty, and asks the namespace itself once none
 * remains. The scheduler is guarded by this object's monitor, which is never held during I/O.
 */
final class DrainDriver {
  private static final Logger LOG = LoggerFactory.getLogger(DrainDriver.class);
  private static final Duration LISTING_INTERVAL = Duration.ofMillis(250);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final int MAX_PENDING_COMMANDS = 256;

  private final DrainScheduler scheduler = new DrainScheduler();
  private final ClusterAccess cluster;
  private final MoveRegistry moves;
  private final Map<String, Long> sizesBytes = new HashMap<>();
  private final Stopwatch sinceStart = Stopwatch.createStarted();
  private final Wakeup wakeup = new Wakeup();
  private volatile DrainRecord drain;
  private volatile boolean stopRequested;
  private int pendingCommandCount;

  DrainDriver(DrainRecord drain, ClusterAccess cluster, MoveRegistry moves) {
    this.drain = drain;
    this.cluster = cluster;
    this.moves = moves;
  }

  /** Returns after {@link #requestStop}. */
  void runDrain() {
    boolean failing = false;
    while (!stopRequested) {
      try {
        if (isIdle()) {
          confirmIfEmpty();
        }
        if (needsCandidates()) {
          refillQueue();
        }
        failing = false;
      } catch (IOException e) {
        if (!failing) {
          LOG.warn("Cannot list the resources of {}: {}", drain.getNamespace(), e.getMessage());
        }
        failing = true;
      }
      beginMoves();
      wakeup.awaitSignal(LISTING_INTERVAL);
    }
  }

  void acceptDrain(DrainRecord record) {
    drain = record;
    beginMoves();
  }

  /** Drives a move of this drain, whichever coordinator began it. */
  synchronized void driveMove(MoveRecord move) {
    scheduler.adoptMove(move);
    Stopwatch moveTime = Stopwatch.createStarted();
    moves.startDriver(move, this::getBandwidth, () -> finishMove(move.getId(), moveTime.elapsed()));
  }

  void requestStop() {
    stopRequested = true;
  }

  private synchronized boolean needsCandidates() {
    return drain.getState() == DrainRecord.State.RUNNING && !scheduler.hasCandidates();
  }

  private synchronized boolean isIdle() {
    return scheduler.getMoveCount() == 0 && !scheduler.hasCandidates();
  }

  /** The evidence is read after the counts, since only then can no further copy arrive. */
  @VisibleForTesting
  void confirmIfEmpty() throws IOException {
    String namespace = drain.getNamespace();
    // A rebuilt directory may lack the drain. The dispatcher then stops this driver.
    DrainRecord current = cluster.directory().findDrain(namespace).orElse(null);
    if (current == null || !Drains.awaitsConfirmation(current)) {
      return;
    }
    NamespaceContents contents = NamespaceContents.forDrain();
    cluster.storage().listCopies(namespace, ListCopiesRequest.newBuilder(), contents::addRecords);
    ReconcileRequest scan =
        ReconcileRequest.newBuilder().setScanDirectories(true).setSkipDeletions(true).build();
    contents.addScan(cluster.storage().callBulkMethod(namespace, StorageMethods.RECONCILE, scan));
    DirectoryCommand.ConfirmDrain.Builder confirmation =
        DirectoryCommand.ConfirmDrain.newBuilder()
            .setNamespace(namespace)
            .setDrainId(current.getId())
            .setFailureReason(contents.findObstacle().orElse(""));
    cluster
        .directory()
        .execute(DirectoryCommand.newBuilder().setConfirmDrain(confirmation).build());
  }

  private void refillQueue() throws IOException {
    Map<String, Long> epochs = new HashMap<>();
    cluster.forEachResource(
        DirectoryQuery.newBuilder().setDrainCandidates(drain.getNamespace()),
        resource -> epochs.put(resource.getId(), resource.getRoute().getEpoch()));
    if (!sizesBytes.keySet().containsAll(epochs.keySet())) {
      sizesBytes.putAll(cluster.storage().readSizes(drain.getNamespace()));
    }
    if (!epochs.isEmpty()) {
      // An operator may have opened a destination just before starting or resuming the drain.
      cluster.topology().refresh();
    }
    List<Candidate> candidates = new ArrayList<>();
    epochs.forEach(
        (id, epoch) -> candidates.add(new Candidate(id, epoch, sizesBytes.getOrDefault(id, 0L))));
    synchronized (this) {
      scheduler.replaceCandidates(candidates);
    }
  }

  private synchronized void beginMoves() {
    List<NamespaceStatus> namespaces = cluster.topology().getNamespaces();
    while (!stopRequested && pendingCommandCount < MAX_PENDING_COMMANDS) {
      Optional<DirectoryCommand> command =
          scheduler.planNext(drain, namespaces, RandomIds.generateId(), sinceStart.elapsed());
      if (command.isEmpty()) {
        return;
      }
      pendingCommandCount++;
      Thread.startVirtualThread(() -> sendCommand(command.get()));
    }
  }

  private void sendCommand(DirectoryCommand command) {
    Reply reply = cluster.executor().executeStep(new Step.UpdateDirectory(command));
    if (!(reply instanceof Reply.DirectoryReply(DirectoryResult result))
        || !result.getRejection().isEmpty()) {
      Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
    }
    synchronized (this) {
      pendingCommandCount--;
      Optional<MoveRecord> move = scheduler.acceptReply(command, reply);
      if (!stopRequested) {
        move.ifPresent(this::driveMove);
        beginMoves();
      }
    }
  }

  private synchronized void finishMove(String moveId, Duration duration) {
    scheduler.recordDuration(moveId, duration);
    scheduler.finishMove(moveId);
    beginMoves();
    if (isIdle()) {
      wakeup.sendSignal();
    }
  }

  private synchronized TransferRoundRequest getBandwidth() {
    return TransferRoundRequest.newBuilder()
        .setBandwidthGroup(drain.getId())
        .setGroupMaxBytesPerSecond(drain.getMaxBytesPerSecond())
        .build();
  }
}

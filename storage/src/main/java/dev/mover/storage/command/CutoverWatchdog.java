package dev.mover.storage.command;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.namespace.Copies;
import dev.mover.replication.LogStatus;
import dev.mover.rpc.service.NamespaceLocator;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.state.NamespaceState;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends cutovers whose coordinator has stopped. The source's leader resumes a pause that has lasted
 * too long on its monotonic clock or began under another leader, and activates the successor of a
 * sealed copy. Both commands are safe at any time.
 *
 * <p>Every move of a drain can be overdue at once, so each waits on a virtual thread.
 */
public final class CutoverWatchdog {
  private static final Logger LOG = LoggerFactory.getLogger(CutoverWatchdog.class);
  private static final long ACTIVATION_DELAY_NANOS = Duration.ofMillis(500).toNanos();
  private static final long MAX_EXPIRY_MARGIN_NANOS = Duration.ofSeconds(1).toNanos();

  /** Each call occupies a connection and a platform thread of the destination's leader. */
  private static final int MAX_CALLS_PER_DESTINATION = 64;

  private final NamespaceGroup group;
  private final NamespaceState state;
  private final NamespaceLocator namespaces;
  private final long expiryMarginNanos;
  private final long pauseExpiryNanos;
  private final Set<CopyId> busyCopies = ConcurrentHashMap.newKeySet();
  private final Set<CopyId> activatedCopies = ConcurrentHashMap.newKeySet();
  private final Map<String, Semaphore> callPermitsByNamespace = new ConcurrentHashMap<>();
  private long observedTerm = -1;
  private long termStartNanos;

  public CutoverWatchdog(
      NamespaceGroup group, NamespaceState state, NamespaceLocator namespaces, Duration maxPause) {
    this.group = group;
    this.state = state;
    this.namespaces = namespaces;
    // The margin lets Resume and the held writes commit within maxPause.
    expiryMarginNanos = Math.min(maxPause.toNanos() / 10, MAX_EXPIRY_MARGIN_NANOS);
    pauseExpiryNanos = maxPause.toNanos() - expiryMarginNanos;
  }

  public void checkCutovers() {
    LogStatus status = group.getStatus();
    if (!status.leader()) {
      return;
    }
    long nowNanos = System.nanoTime();
    if (status.term() != observedTerm) {
      observedTerm = status.term();
      termStartNanos = nowNanos;
    }
    activatedCopies.removeIf(id -> state.getRecords().getRecord(id).getState() != CopyState.SEALED);
    for (NamespaceState.Cutover cutover : state.getCutovers()) {
      CopyRecord record = cutover.record();
      long deadlineNanos = computeDeadlineNanos(cutover);
      // A pause gets its thread early, so that the polling interval does not reduce the margin.
      boolean needsThread =
          record.getState() == CopyState.PAUSED
              ? deadlineNanos - nowNanos <= expiryMarginNanos
              : deadlineNanos - nowNanos <= 0 && !activatedCopies.contains(record.getId());
      if (needsThread && busyCopies.add(record.getId())) {
        Thread.startVirtualThread(() -> finishCutover(record, deadlineNanos));
      }
    }
  }

  private long computeDeadlineNanos(NamespaceState.Cutover cutover) {
    long startNanos = cutover.startNanos();
    if (cutover.record().getState() != CopyState.PAUSED) {
      return startNanos + ACTIVATION_DELAY_NANOS;
    }
    return startNanos - termStartNanos < 0 ? startNanos : startNanos + pauseExpiryNanos;
  }

  private void finishCutover(CopyRecord record, long deadlineNanos) {
    try {
      Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(deadlineNanos - System.nanoTime()));
      if (record.getState() == CopyState.PAUSED) {
        resumeCopy(record);
      } else {
        Failpoints.reach("storage.activateSuccessor", record.getId().getResourceId());
        activateSuccessor(record);
        activatedCopies.add(record.getId());
      }
    } catch (IOException e) {
      LOG.warn(
          "Cannot finish the cutover of copy {}: {}",
          Copies.formatId(record.getId()),
          e.getMessage());
    } finally {
      busyCopies.remove(record.getId());
    }
  }

  private void resumeCopy(CopyRecord record) throws IOException {
    if (state.getRecords().getRecord(record.getId()).getState() != CopyState.PAUSED) {
      return;
    }
    LOG.warn(
        "Resuming copy {}: pause {} expired",
        Copies.formatId(record.getId()),
        record.getPauseNumber());
    group.propose(
        NamespaceCommand.newBuilder()
            .setCopy(record.getId())
            .setResume(
                NamespaceCommand.Resume.newBuilder().setPauseNumber(record.getPauseNumber())));
  }

  private void activateSuccessor(CopyRecord record) throws IOException {
    String destination = record.getSuccessor().getNamespace();
    Semaphore permits =
        callPermitsByNamespace.computeIfAbsent(
            destination, _ -> new Semaphore(MAX_CALLS_PER_DESTINATION));
    permits.acquireUninterruptibly();
    try {
      namespaces
          .getClient(destination)
          .call(
              StorageMethods.EXECUTE, Copies.createActivation(record), NamespaceGroup.CALL_TIMEOUT);
    } finally {
      permits.release();
    }
  }
}

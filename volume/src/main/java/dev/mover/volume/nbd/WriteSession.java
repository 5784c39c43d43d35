package dev.mover.volume.nbd;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.WriterFence;
import dev.mover.protocol.routing.FailureReason;
import dev.mover.runtime.time.Deadline;
import dev.mover.storage.spi.AccessException;
import dev.mover.storage.spi.ResourceAccess;
import dev.mover.volume.BlockWrite;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This gateway's permission to write to one attachment, shared by the attachment's connections.
 *
 * <p>Storage accepts writes from the latest session only. A session that storage has fenced ends
 * for good: its client may have written newer data through another gateway, so only a new
 * connection may open another. After a write with an unknown outcome the session renews its number,
 * on the condition that the old number is still current, before any further I/O.
 */
final class WriteSession {
  private static final Logger logger = LoggerFactory.getLogger(WriteSession.class);

  /** Throws if the client that asked for a session has disconnected. */
  @FunctionalInterface
  interface ClientCheck {
    void checkConnected() throws IOException;
  }

  private final ResourceAccess access;
  private final NbdExport export;
  private final InFlightBatches batches = new InFlightBatches();

  /** Counts 1 during a renewal, so that no I/O starts until the unknown write is fenced. */
  private CountDownLatch renewal = new CountDownLatch(0);

  private WriterFence fence;
  private volatile boolean ended;

  /** Whether the latest batch, ignoring successful trims, was refused for lack of space. */
  private volatile boolean isOutOfSpace;

  private volatile long sizeBytes;

  private WriteSession(ResourceAccess access, NbdExport export, WriterFence fence) {
    this.access = access;
    this.export = export;
    this.fence = fence;
  }

  /**
   * Opens a session, which fences the delayed writes of every earlier one. It replaces only a
   * session that was current while {@code client} was connected, so a handshake that the client has
   * abandoned cannot fence its next connection.
   */
  static WriteSession open(
      ResourceAccess access, NbdExport export, Deadline deadline, ClientCheck client)
      throws IOException {
    while (true) {
      CopyRecord record = VolumeReader.readRecord(access, export, deadline);
      WriterFence expected =
          record.getAttributes().getFence().toBuilder().setAttachment(export.attachment()).build();
      client.checkConnected();
      try {
        WriteSession session =
            new WriteSession(
                access, export, access.openSession(export.resourceId(), expected, deadline));
        session.sizeBytes = record.getSpec().getVolumeSizeBytes();
        return session;
      } catch (AccessException e) {
        if (deadline.isExpired()
            || (e.getReason() != FailureReason.FENCED && !isOutcomeUnknown(e))) {
          throw e;
        }
      }
    }
  }

  /** Returns the volume's size as of {@link #open} or the latest {@link #isCurrent}. */
  long getSizeBytes() {
    return sizeBytes;
  }

  boolean hasEnded() {
    return ended;
  }

  /** Asks storage, because the client may have used another gateway since the last write. */
  boolean isCurrent(Deadline deadline) throws IOException {
    try {
      long earlierSession = awaitFence(deadline).getSession();
      CopyRecord record = VolumeReader.readRecord(access, export, deadline);
      sizeBytes = record.getSpec().getVolumeSizeBytes();
      long storedSession = record.getAttributes().getFence().getSession();
      // A renewal may overlap the read.
      if (storedSession < earlierSession || storedSession > awaitFence(deadline).getSession()) {
        ended = true;
      }
    } catch (AccessException e) {
      if (!ended) {
        throw e;
      }
    }
    return !ended;
  }

  /** Waits for a renewal in progress and returns the fence, or throws if the session has ended. */
  WriterFence awaitFence(Deadline deadline) throws AccessException {
    while (awaitRenewal(deadline)) {
      synchronized (this) {
        if (ended) {
          throw new AccessException(
              FailureReason.FENCED,
              "session %d of attachment %d has ended"
                  .formatted(fence.getSession(), fence.getAttachment()));
        }
        if (renewal.getCount() == 0) {
          return fence;
        }
      }
    }
    throw new AccessException(
        FailureReason.UNAVAILABLE, "timed out while a write with an unknown outcome was fenced");
  }

  /**
   * Commits a batch. If this throws, the batch cannot apply after any later I/O of the session, and
   * only an unknown outcome means that it may have been applied.
   *
   * @param deadlines returns the deadline, which advances while earlier writes complete
   * @return false, with nothing sent, if the batch has predecessors and {@code mayWait} is false
   */
  boolean writeBatch(List<BlockWrite> writes, Supplier<Deadline> deadlines, boolean mayWait)
      throws IOException {
    try (InFlightBatches.Batch batch = batches.addBatch(writes)) {
      if (!mayWait && batch.hasPredecessors()) {
        return false;
      }
      long waitStartNanos = System.nanoTime();
      while (!batch.awaitPredecessors(
          deadlines.get().computeCallTimeout(access.getHoldTimeout()))) {
        if (deadlines.get().isExpired()) {
          throw new AccessException(
              isOutOfSpace ? FailureReason.NO_SPACE : FailureReason.UNAVAILABLE,
              "timed out while an overlapping write was held");
        }
      }
      Duration overlapWait = Duration.ofNanos(System.nanoTime() - waitStartNanos);
      Deadline deadline = deadlines.get();
      try {
        if (!HoleCheck.isWorthwhile(writes)
            || !HoleCheck.coversOnlyHoles(access, export, awaitFence(deadline), writes, deadline)) {
          sendBatch(writes, deadline, overlapWait);
        }
        if (writes.stream().anyMatch(BlockWrite::needsSpace)) {
          isOutOfSpace = false;
        }
      } catch (AccessException e) {
        isOutOfSpace = e.getReason() == FailureReason.NO_SPACE;
        if (!isOutcomeUnknown(e) || !tryRepeat(writes, deadline, overlapWait)) {
          throw e;
        }
      }
      return true;
    }
  }

  /** Storage may have evicted the receipt of the first attempt, so this is a new write. */
  private boolean tryRepeat(List<BlockWrite> writes, Deadline deadline, Duration overlapWait)
      throws IOException {
    while (!deadline.isExpired()) {
      try {
        sendBatch(writes, deadline, overlapWait);
        return true;
      } catch (AccessException e) {
        if (!isOutcomeUnknown(e)) {
          break;
        }
      }
    }
    return false;
  }

  private void sendBatch(List<BlockWrite> writes, Deadline deadline, Duration overlapWait)
      throws IOException {
    while (true) {
      WriterFence usedFence = awaitFence(deadline);
      try {
        access.write(
            export.resourceId(),
            usedFence,
            output -> BlockWrite.writeBatch(writes, output),
            deadline,
            overlapWait);
        return;
      } catch (AccessException e) {
        switch (e.getReason()) {
          case FENCED, NOT_FOUND -> {
            // A replay is safe only if this session's own renewal fenced the write.
            if (awaitFence(deadline).equals(usedFence)) {
              ended = true;
              throw e;
            }
          }
          case INVALID, UNAVAILABLE, NO_SPACE -> throw e;
          case UNKNOWN_OUTCOME -> {
            renewFence(usedFence, deadline);
            throw e;
          }
        }
      } catch (IOException | RuntimeException e) {
        renewFence(usedFence, deadline);
        throw e;
      }
    }
  }

  /** The renewal has a hold timeout of its own, and continues after {@code deadline}. */
  private void renewFence(WriterFence usedFence, Deadline deadline) {
    synchronized (this) {
      if (!ended && renewal.getCount() == 0 && fence.equals(usedFence)) {
        renewal = new CountDownLatch(1);
        Thread.ofVirtual().name("nbd-renewal").start(() -> runRenewal(usedFence));
      }
    }
    var _ = awaitRenewal(deadline);
  }

  private void runRenewal(WriterFence usedFence) {
    WriterFence renewedFence = usedFence;
    try {
      renewedFence = openNextSession(usedFence);
    } catch (IOException e) {
      logger.warn("cannot renew the session of {}: {}", export, e.toString());
    } finally {
      synchronized (this) {
        if (renewedFence.getSession() > usedFence.getSession()) {
          fence = renewedFence;
        } else {
          ended = true;
        }
        renewal.countDown();
      }
    }
  }

  /**
   * Storage keeps the receipt of a volume's latest write, which an applied renewal is. An unknown
   * outcome therefore leaves the condition on {@code usedFence} true, so the call is repeated.
   */
  private WriterFence openNextSession(WriterFence usedFence) throws IOException {
    Deadline deadline = Deadline.after(access.getHoldTimeout());
    while (true) {
      try {
        return access.openSession(export.resourceId(), usedFence, deadline);
      } catch (AccessException e) {
        if (deadline.isExpired() || !isOutcomeUnknown(e)) {
          throw e;
        }
      }
    }
  }

  /** Returns false on a timeout. */
  private boolean awaitRenewal(Deadline deadline) {
    CountDownLatch latest;
    synchronized (this) {
      latest = renewal;
    }
    return Uninterruptibles.awaitUninterruptibly(
        latest, deadline.computeCallTimeout(access.getHoldTimeout()));
  }

  private static boolean isOutcomeUnknown(AccessException failure) {
    return failure.getReason() == FailureReason.UNKNOWN_OUTCOME;
  }
}

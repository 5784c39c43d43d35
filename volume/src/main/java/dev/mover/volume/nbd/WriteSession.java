package dev.mover.volume.nbd;

import dev.mover.protocol.WriteRequest;
import dev.mover.protocol.WriterFence;
import dev.mover.protocol.routing.FailureReason;
import dev.mover.storage.spi.AccessException;
import dev.mover.storage.spi.ResourceAccess;
import dev.mover.volume.BlockWrite;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * This gateway's permission to write to one attachment, shared by the attachment's connections.
 *
 * <p>Storage accepts writes from the latest session only. A session that storage has fenced ends
 * for good: its client may have written newer data through another gateway, so only a new
 * connection may open another. After a write with an unknown outcome the session renews its number,
 * on the condition that the old number is still current, before it reports the failure.
 */
final class WriteSession {
  private final ResourceAccess access;
  private final String resourceId;

  /** Held during a renewal, so that no I/O starts until the unknown write is fenced. */
  private final Lock fenceLock = new ReentrantLock();

  private WriterFence fence;
  private volatile boolean ended;

  /** Opens a session, which fences the delayed writes of every earlier one. */
  WriteSession(ResourceAccess access, NbdExport export) throws IOException {
    this.access = access;
    this.resourceId = export.resourceId();
    this.fence =
        openSession(
            access,
            resourceId,
            WriterFence.newBuilder().setAttachment(export.attachment()).build());
  }

  boolean hasEnded() {
    return ended;
  }

  /** Waits for a renewal in progress and returns the fence, or throws if the session has ended. */
  WriterFence awaitFence() throws AccessException {
    fenceLock.lock();
    try {
      if (ended) {
        throw new AccessException(
            FailureReason.FENCED,
            "session %d of attachment %d has ended"
                .formatted(fence.getSession(), fence.getAttachment()));
      }
      return fence;
    } finally {
      fenceLock.unlock();
    }
  }

  /** Commits a batch. If this throws, the batch cannot apply later or the session has ended. */
  void writeBatch(List<BlockWrite> writes) throws IOException {
    while (true) {
      WriterFence usedFence = awaitFence();
      try {
        access.write(resourceId, usedFence, output -> BlockWrite.writeBatch(writes, output));
        return;
      } catch (AccessException e) {
        switch (e.getReason()) {
          case FENCED, NOT_FOUND -> endUnlessRenewed(usedFence, e);
          case INVALID, UNAVAILABLE -> throw e;
          case UNKNOWN_OUTCOME -> {
            renewFence(usedFence);
            throw e;
          }
        }
      } catch (IOException | RuntimeException e) {
        renewFence(usedFence);
        throw e;
      }
    }
  }

  /** Returns only if this session's own renewal fenced the write, which makes a replay safe. */
  private void endUnlessRenewed(WriterFence usedFence, AccessException refusal)
      throws AccessException {
    fenceLock.lock();
    try {
      if (fence.equals(usedFence)) {
        ended = true;
        throw refusal;
      }
    } finally {
      fenceLock.unlock();
    }
  }

  private void renewFence(WriterFence usedFence) throws IOException {
    fenceLock.lock();
    try {
      if (!ended && fence.equals(usedFence)) {
        WriterFence renewedFence = openSession(access, resourceId, usedFence);
        if (renewedFence.getSession() == usedFence.getSession() + 1) {
          fence = renewedFence;
        }
      }
    } finally {
      if (fence.equals(usedFence)) {
        ended = true;
      }
      fenceLock.unlock();
    }
  }

  private static WriterFence openSession(
      ResourceAccess access, String resourceId, WriterFence condition) throws IOException {
    return access
        .updateAttributes(resourceId, WriteRequest.Operation.OPEN_SESSION, condition)
        .getFence();
  }
}

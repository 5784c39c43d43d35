package dev.mover.volume.nbd;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.runtime.time.Deadline;
import dev.mover.storage.spi.ResourceAccess;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** Gives all connections to one attachment the same session, and orders a new one after them. */
final class SessionRegistry {
  private static final class Attachment {
    /** Every connection between {@code joinSession} and {@code leaveSession}. */
    final Set<WriteBarrier> connections = ConcurrentHashMap.newKeySet();

    final Lock joinLock = new ReentrantLock(/* fair= */ true);

    /** The connections of the current session. Storage fences those of earlier sessions. */
    ConnectionOrder order = new ConnectionOrder();

    @Nullable WriteBatcher batcher;
  }

  /** What a connection needs in order to write. */
  record Writer(WriteBatcher batcher, ConnectionOrder.Member member, long sizeBytes) {}

  private final ResourceAccess access;
  private final ConcurrentMap<NbdExport, Attachment> attachments = new ConcurrentHashMap<>();

  SessionRegistry(ResourceAccess access) {
    this.access = access;
  }

  /**
   * Returns a writer in a current session, once no write that an earlier connection delivered can
   * still apply. The caller calls {@link #leaveSession} even if this throws.
   */
  Writer joinSession(NbdExport export, WriteBarrier connection, WriteSession.ClientCheck client)
      throws IOException {
    Deadline deadline = Deadline.after(access.getHoldTimeout());
    Attachment attachment =
        attachments.compute(
            export,
            (_, existing) -> {
              Attachment result = existing != null ? existing : new Attachment();
              result.connections.add(connection);
              return result;
            });
    if (!Uninterruptibles.tryLockUninterruptibly(attachment.joinLock, access.getHoldTimeout())) {
      throw new IOException("timed out behind another handshake of the same attachment");
    }
    try {
      WriteBatcher batcher = attachment.batcher;
      if (batcher != null && !batcher.getSession().hasEnded()) {
        attachment.connections.forEach(WriteBarrier::awaitDeliveredWrites);
        if (batcher.getSession().isCurrent(deadline)) {
          return new Writer(
              batcher, attachment.order.addMember(), batcher.getSession().getSizeBytes());
        }
      }
      attachment.batcher = new WriteBatcher(WriteSession.open(access, export, deadline, client));
      attachment.order = new ConnectionOrder();
      return new Writer(
          attachment.batcher,
          attachment.order.addMember(),
          attachment.batcher.getSession().getSizeBytes());
    } finally {
      attachment.joinLock.unlock();
    }
  }

  /** Unregisters a connection that has no write in flight. */
  void leaveSession(NbdExport export, WriteBarrier connection) {
    attachments.computeIfPresent(
        export,
        (_, attachment) -> {
          attachment.connections.remove(connection);
          return attachment.connections.isEmpty() ? null : attachment;
        });
  }
}

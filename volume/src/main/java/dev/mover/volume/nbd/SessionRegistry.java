package dev.mover.volume.nbd;

import dev.mover.storage.spi.ResourceAccess;
import java.io.IOException;
import java.util.List;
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

    final Lock joinLock = new ReentrantLock();

    /** The connections of the current session. Storage fences those of earlier sessions. */
    ConnectionOrder order = new ConnectionOrder();

    @Nullable WriteBatcher batcher;
  }

  /** What a connection needs in order to write. */
  record Writer(WriteBatcher batcher, ConnectionOrder.Member member) {}

  private final ResourceAccess access;
  private final ConcurrentMap<NbdExport, Attachment> attachments = new ConcurrentHashMap<>();

  SessionRegistry(ResourceAccess access) {
    this.access = access;
  }

  /**
   * Returns a writer in a current session, once no write that an earlier connection delivered can
   * still apply. The caller calls {@link #leaveSession} even if this throws.
   */
  Writer joinSession(NbdExport export, WriteBarrier connection) throws IOException {
    Attachment attachment =
        attachments.compute(
            export,
            (_, existing) -> {
              Attachment result = existing != null ? existing : new Attachment();
              result.connections.add(connection);
              return result;
            });
    attachment.joinLock.lock();
    try {
      WriteBatcher batcher = attachment.batcher;
      if (batcher != null && !batcher.getSession().hasEnded()) {
        attachment.connections.forEach(WriteBarrier::awaitDeliveredWrites);
        if (isCurrent(batcher.getSession())) {
          return new Writer(batcher, attachment.order.addMember());
        }
      }
      attachment.batcher = new WriteBatcher(new WriteSession(access, export));
      attachment.order = new ConnectionOrder();
      return new Writer(attachment.batcher, attachment.order.addMember());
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

  /** Asks storage, because the client may have used another gateway since the last write. */
  private static boolean isCurrent(WriteSession session) throws IOException {
    try {
      session.writeBatch(List.of());
    } catch (IOException e) {
      if (!session.hasEnded()) {
        throw e;
      }
    }
    return !session.hasEnded();
  }
}

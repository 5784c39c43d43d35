package dev.mover.volume.nbd;

import dev.mover.runtime.memory.MemoryAccount;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.runtime.memory.MemoryReservation;
import dev.mover.runtime.time.Deadline;
import dev.mover.storage.spi.ResourceAccess;
import java.io.IOException;
import java.net.SocketException;
import java.nio.file.Path;

/** Reserves the payloads of one connection, within the shares of its namespace and its volume. */
final class PayloadMemory {
  enum Direction {
    READ,
    WRITE
  }

  private static final String WRITES_OWNER = "writes";

  private final MemoryBudget budget;
  private final ResourceAccess access;
  private final String resourceId;
  private final NbdTransport transport;
  private final String connectionId;
  private final UploadSpool spool;

  PayloadMemory(
      MemoryBudget budget,
      ResourceAccess access,
      String resourceId,
      NbdTransport transport,
      UploadSpool spool) {
    this.spool = spool;
    this.budget = budget;
    this.access = access;
    this.resourceId = resourceId;
    this.transport = transport;
    connectionId = String.valueOf(transport.getRemoteAddress());
  }

  /** Returns whether a request of any connection waits for memory. */
  static boolean isExhausted(MemoryBudget budget) {
    return budget.getWaiterCount(MemoryPool.NBD_PAYLOADS) > 0;
  }

  boolean hasWaiters() {
    return isExhausted(budget);
  }

  /** Returns where a slow upload continues while it yields its memory. */
  Path getSpoolDirectory() {
    return spool.getDirectory();
  }

  UploadSpool.Usage createSpoolUsage() {
    return spool.createUploadUsage(resourceId);
  }

  /** Returns whether a long request may soon have to wait. */
  static boolean isScarce(MemoryBudget budget) {
    return isExhausted(budget)
        || budget.getUsedBytes(MemoryPool.NBD_PAYLOADS)
            > budget.getLimitBytes(MemoryPool.NBD_PAYLOADS) / 4;
  }

  /**
   * A full namespace holds its writes but serves reads. All its writes therefore have one owner,
   * which leaves a quarter of the namespace's share.
   */
  static MemoryAccount getAccount(
      MemoryBudget budget,
      Direction direction,
      String namespace,
      String resourceId,
      String connectionId) {
    return switch (direction) {
      case READ -> budget.getAccount(MemoryPool.NBD_PAYLOADS, namespace, resourceId, connectionId);
      case WRITE ->
          budget.getAccount(
              MemoryPool.NBD_PAYLOADS, namespace, WRITES_OWNER, resourceId, connectionId);
    };
  }

  /**
   * Waits until the memory is granted, or throws once the connection is closed. NBD cannot refuse a
   * request of the advertised length, so on a small heap such a request takes the whole pool.
   */
  MemoryReservation reserve(Direction direction, long sizeBytes) throws IOException {
    MemoryAccount account =
        getAccount(
            budget, direction, access.findCachedNamespace(resourceId), resourceId, connectionId);
    return account.reserve(
        Math.min(sizeBytes, account.getMaxReservationBytes()),
        Deadline.NONE,
        () -> {
          if (transport.isClosed()) {
            throw new SocketException("the connection was closed while it waited for memory");
          }
        });
  }
}

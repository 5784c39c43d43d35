package dev.mover.volume.nbd;

import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The long payloads that a server's clients have stopped sending, or receive too slowly. If they
 * can be what another request waits for, a slow reply releases its payload, and a stopped client is
 * disconnected. Thread-safe.
 */
final class StalledPayloads {
  static final Duration TIMEOUT = Duration.ofSeconds(5);
  static final int MIN_PAYLOAD_BYTES = (256 << 10) + 1;

  private final MemoryBudget budget;
  private final AtomicLong sizeBytes = new AtomicLong();

  StalledPayloads(MemoryBudget budget) {
    this.budget = budget;
  }

  /** {@code byteCount} is negative for a payload that is no longer stalled. */
  void addBytes(long byteCount) {
    sizeBytes.addAndGet(byteCount);
  }

  /** They may hold a quarter of what the longest request leaves of one namespace's share. */
  boolean areBlockingRequests() {
    long shareBytes = budget.getAccount(MemoryPool.NBD_PAYLOADS).getMaxReservationBytes() / 4 * 3;
    return PayloadMemory.isExhausted(budget)
        && sizeBytes.get() > (shareBytes - NbdProtocol.MAX_PAYLOAD_BYTES) / 4;
  }
}

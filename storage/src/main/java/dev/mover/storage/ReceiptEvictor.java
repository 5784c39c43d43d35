package dev.mover.storage;

import dev.mover.protocol.namespace.NamespaceStateMachine;
import dev.mover.runtime.memory.MeasuredUsage;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import java.time.Duration;

/**
 * Evicts the older of two generations of receipts: each minute, or once the newer one fills half of
 * their memory pool. For one thread.
 */
final class ReceiptEvictor {
  private static final long GENERATION_NANOS = Duration.ofMinutes(1).toNanos();

  private final MeasuredUsage usage;
  private long generationStartNanos;
  private long olderGenerationBytes;

  ReceiptEvictor(MemoryBudget budget, long nowNanos) {
    usage = new MeasuredUsage(budget, MemoryPool.RECEIPTS);
    generationStartNanos = nowNanos;
  }

  void evictIfDue(NamespaceStateMachine records, long nowNanos) {
    long heapBytes = records.estimateReceiptBytes();
    long limitBytes = usage.getLimitBytes();
    if (nowNanos - generationStartNanos >= GENERATION_NANOS
        || heapBytes - olderGenerationBytes > limitBytes / 2
        || heapBytes > limitBytes) {
      records.evictOldReceipts();
      heapBytes = records.estimateReceiptBytes();
      olderGenerationBytes = heapBytes;
      generationStartNanos = nowNanos;
    }
    usage.setBytes(heapBytes);
  }
}

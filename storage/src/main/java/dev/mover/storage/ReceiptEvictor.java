package dev.mover.storage;

import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.namespace.NamespaceStateMachine;
import dev.mover.runtime.config.Settings;
import dev.mover.runtime.memory.MeasuredUsage;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import java.time.Duration;
import java.util.List;

/**
 * Evicts the older of two generations of receipts: once no held write can need it, or once the
 * newer one fills half of their memory pool. For one thread.
 */
final class ReceiptEvictor {
  /** A write names a version that is up to 30 s older than its first attempt. */
  private static final Duration HOLD_MARGIN = Duration.ofSeconds(40);

  /** The newer generation of one kind of resource. */
  private static final class Generation {
    final ResourceKind kind;
    final Duration length;
    long startNanos;

    Generation(ResourceKind kind, Duration holdTimeout, long nowNanos) {
      this.kind = kind;
      length = holdTimeout.plus(HOLD_MARGIN);
      startNanos = nowNanos;
    }
  }

  private final MeasuredUsage usage;
  private final List<Generation> generations;
  private long olderGenerationBytes;

  ReceiptEvictor(MemoryBudget budget, Settings settings, long nowNanos) {
    usage = new MeasuredUsage(budget, MemoryPool.RECEIPTS);
    generations =
        List.of(
            new Generation(
                ResourceKind.REPOSITORY, settings.get(Settings.GATEWAY_HOLD_TIMEOUT), nowNanos),
            new Generation(
                ResourceKind.VOLUME, settings.get(Settings.GATEWAY_VOLUME_HOLD_TIMEOUT), nowNanos));
  }

  void evictIfDue(NamespaceStateMachine records, long nowNanos) {
    long heapBytes = records.estimateReceiptBytes();
    long limitBytes = usage.getLimitBytes();
    boolean isFull = heapBytes - olderGenerationBytes > limitBytes / 2 || heapBytes > limitBytes;
    for (Generation generation : generations) {
      Duration age = Duration.ofNanos(nowNanos - generation.startNanos);
      if (isFull || age.compareTo(generation.length) >= 0) {
        records.evictOldReceipts(generation.kind);
        heapBytes = records.estimateReceiptBytes();
        olderGenerationBytes = heapBytes;
        generation.startNanos = nowNanos;
      }
    }
    usage.setBytes(heapBytes);
  }
}

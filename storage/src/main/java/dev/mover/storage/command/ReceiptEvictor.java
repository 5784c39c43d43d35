package dev.mover.storage.command;

import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.namespace.NamespaceStateMachine;
import dev.mover.runtime.config.Settings;
import dev.mover.runtime.memory.MeasuredUsage;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import java.time.Duration;

/**
 * Evicts the older of two generations of receipts: once no held write can need it, or once the
 * newer one fills half of the memory of its kind. For one thread.
 *
 * <p>Volumes yield their memory first, because a gateway can repeat a block write without its
 * receipt. It cannot repeat a push, whose receipt outlasts the hold unless the receipts of
 * repositories alone exceed the maximum of the pool.
 */
public final class ReceiptEvictor {
  /** A write names a version that is up to 30 s older than its first attempt. */
  private static final Duration HOLD_MARGIN = Duration.ofSeconds(40);

  /** The newer generation of one kind of resource. */
  private static final class Generation {
    final ResourceKind kind;
    final Duration holdTimeout;
    long startNanos;
    long olderGenerationBytes;
    long totalBytes;

    Generation(ResourceKind kind, Duration holdTimeout, long nowNanos) {
      this.kind = kind;
      this.holdTimeout = holdTimeout;
      startNanos = nowNanos;
    }

    boolean hasOutlastedHold(Duration margin, long nowNanos) {
      return Duration.ofNanos(nowNanos - startNanos).compareTo(holdTimeout.plus(margin)) >= 0;
    }

    boolean isFull(long limitBytes) {
      return totalBytes - olderGenerationBytes > limitBytes / 2 || totalBytes > limitBytes;
    }

    void recordEviction(NamespaceStateMachine records, long nowNanos) {
      totalBytes = records.estimateReceiptBytes(kind);
      olderGenerationBytes = totalBytes;
      startNanos = nowNanos;
    }
  }

  private final MeasuredUsage usage;
  private final long maxBytes;
  private final Generation repositories;
  private final Generation volumes;

  public ReceiptEvictor(MemoryBudget budget, Settings settings, long nowNanos) {
    usage = new MeasuredUsage(budget, MemoryPool.RECEIPTS);
    maxBytes = budget.getMaxBytes(MemoryPool.RECEIPTS);
    repositories =
        new Generation(
            ResourceKind.REPOSITORY, settings.get(Settings.GATEWAY_HOLD_TIMEOUT), nowNanos);
    volumes =
        new Generation(
            ResourceKind.VOLUME, settings.get(Settings.GATEWAY_VOLUME_HOLD_TIMEOUT), nowNanos);
  }

  public void evictIfDue(NamespaceStateMachine records, long nowNanos) {
    repositories.totalBytes = records.estimateReceiptBytes(repositories.kind);
    volumes.totalBytes = records.estimateReceiptBytes(volumes.kind);
    long limitBytes = usage.getLimitBytes();
    long minVolumeBytes = Math.min(volumes.totalBytes, limitBytes / 4);
    Duration margin =
        repositories.isFull(limitBytes - minVolumeBytes) ? Duration.ZERO : HOLD_MARGIN;
    if (repositories.hasOutlastedHold(margin, nowNanos) || repositories.totalBytes > maxBytes) {
      records.evictOldReceipts(repositories.kind);
      repositories.recordEviction(records, nowNanos);
    }
    if (volumes.hasOutlastedHold(HOLD_MARGIN, nowNanos)) {
      records.evictOldReceipts(volumes.kind);
      volumes.recordEviction(records, nowNanos);
    } else if (volumes.isFull(Math.max(limitBytes - repositories.totalBytes, limitBytes / 4))) {
      // The latest write may be the renewal of a session, which cannot be repeated.
      records.evictSupersededReceipts(volumes.kind);
      volumes.recordEviction(records, nowNanos);
    }
    usage.setBytes(repositories.totalBytes + volumes.totalBytes);
  }
}

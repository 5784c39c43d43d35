package dev.mover.storage.access;

import dev.mover.protocol.CopyId;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Limits the size of a copy's batches. The log sends and commits its entries in order, so a push
 * waits for the entry before it. A bulk writer therefore gets small entries while other copies have
 * small writes, and large ones, which need fewer round trips, otherwise. Thread-safe.
 */
final class BatchSizeLimit {
  static final int EXCLUSIVE_BYTES = 6 << 20;
  static final int SHARED_BYTES = 1 << 20;
  static final Duration SHARING_TIMEOUT = Duration.ofSeconds(1);

  private static final int MAX_SMALL_BATCH_BYTES = 256 << 10;

  private record SmallBatch(CopyId copy, long startNanos) {}

  private volatile @Nullable SmallBatch lastSmallBatch;

  int getMaxBytes(CopyId copy, long nowNanos) {
    SmallBatch batch = lastSmallBatch;
    boolean isShared =
        batch != null
            && !batch.copy.equals(copy)
            && nowNanos - batch.startNanos < SHARING_TIMEOUT.toNanos();
    return isShared ? SHARED_BYTES : EXCLUSIVE_BYTES;
  }

  void recordBatch(CopyId copy, long byteCount, long nowNanos) {
    if (byteCount <= MAX_SMALL_BATCH_BYTES) {
      lastSmallBatch = new SmallBatch(copy, nowNanos);
    }
  }
}

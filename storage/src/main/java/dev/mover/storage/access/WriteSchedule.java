package dev.mover.storage.access;

import java.time.Duration;

/** Computes the delays of one copy's throttled writes. A cost is a size divided by the limit. */
final class WriteSchedule {
  private static final long MAX_INLINE_DELAY_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long MAX_PAYLOAD_DELAY_NANOS = Duration.ofSeconds(10).toNanos();

  private long inlineReleaseNanos;
  private long batchReleaseNanos;
  private long batchCostNanos;

  WriteSchedule(long nowNanos) {
    inlineReleaseNanos = nowNanos;
    batchReleaseNanos = nowNanos;
  }

  /**
   * A gateway sends overlapping writes one at a time, so {@code overlapWait} counts towards the
   * longest delay. Later writes are still charged for this one.
   */
  synchronized Duration scheduleInlineWrite(long costNanos, long nowNanos, Duration overlapWait) {
    long delayNanos =
        Math.min(Math.max(inlineReleaseNanos - nowNanos, 0) + costNanos, MAX_INLINE_DELAY_NANOS);
    inlineReleaseNanos = nowNanos + delayNanos;
    return Duration.ofNanos(
        Math.clamp(MAX_INLINE_DELAY_NANOS - overlapWait.toNanos(), 0, delayNanos));
  }

  /**
   * A payload makes the destination repeat its restore, so a cutover needs an interval without one.
   * Waiting writes are therefore released as one batch, after the cost of the previous batch.
   */
  synchronized Duration schedulePayloadWrite(long costNanos, long nowNanos) {
    long delayNanos = batchReleaseNanos - nowNanos;
    if (delayNanos <= 0) {
      delayNanos = Math.max(delayNanos + batchCostNanos, 0);
      batchReleaseNanos = nowNanos + delayNanos;
      batchCostNanos = 0;
    }
    batchCostNanos = Math.min(batchCostNanos + costNanos, MAX_PAYLOAD_DELAY_NANOS);
    return Duration.ofNanos(delayNanos);
  }
}

package dev.mover.runtime.background;

import java.time.Duration;

/**
 * The latency of a path without a queue: the minimum of the last two periods, in which the
 * background work has left the queue empty at times. It forgets, so that latency which background
 * work does not cause stops slowing it. Not thread-safe.
 */
public final class BaseDelay {
  static final long PERIOD_NANOS = Duration.ofSeconds(10).toNanos();

  private long currentMinNanos;
  private long previousMinNanos;
  private long period;

  public BaseDelay(long initialNanos, long nowNanos) {
    currentMinNanos = initialNanos;
    previousMinNanos = initialNanos;
    period = Math.floorDiv(nowNanos, PERIOD_NANOS);
  }

  /** Takes a sample, and returns its queueing delay. */
  public long addSample(long latencyNanos, long nowNanos) {
    long samplePeriod = Math.floorDiv(nowNanos, PERIOD_NANOS);
    if (samplePeriod != period) {
      period = samplePeriod;
      previousMinNanos = currentMinNanos;
      currentMinNanos = latencyNanos;
    }
    currentMinNanos = Math.min(currentMinNanos, latencyNanos);
    return latencyNanos - getNanos();
  }

  long getNanos() {
    return Math.min(currentMinNanos, previousMinNanos);
  }
}

package dev.mover.runtime.background;

/**
 * The latency of a path without a queue: the minimum of the last two periods, each of which
 * includes a pause of the background work. It forgets, so that latency which background work does
 * not cause stops slowing it. Not thread-safe.
 */
public final class BaseDelay {
  private long currentMinNanos;
  private long previousMinNanos;
  private long period;

  public BaseDelay(long initialNanos, long nowNanos) {
    currentMinNanos = initialNanos;
    previousMinNanos = initialNanos;
    period = Math.floorDiv(nowNanos, PacedQueue.PAUSE_PERIOD_NANOS);
  }

  /** Takes a sample, and returns its queueing delay. */
  public long addSample(long latencyNanos, long nowNanos) {
    long samplePeriod = Math.floorDiv(nowNanos, PacedQueue.PAUSE_PERIOD_NANOS);
    if (samplePeriod != period) {
      period = samplePeriod;
      previousMinNanos = currentMinNanos;
      currentMinNanos = latencyNanos;
    }
    currentMinNanos = Math.min(currentMinNanos, latencyNanos);
    return latencyNanos - Math.min(currentMinNanos, previousMinNanos);
  }
}

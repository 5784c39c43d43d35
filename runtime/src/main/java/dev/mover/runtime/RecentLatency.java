package dev.mover.runtime;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** A moving average of latencies, which is 0 after a second without a sample. Thread-safe. */
public final class RecentLatency {
  private static final long EXPIRY_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int WEIGHT_DIVISOR = 16;

  private long averageNanos;
  private long lastSampleNanos;

  public synchronized void recordSample(long startNanos, long endNanos) {
    long previousNanos = getAverageNanos(endNanos);
    averageNanos = previousNanos + (endNanos - startNanos - previousNanos) / WEIGHT_DIVISOR;
    lastSampleNanos = endNanos;
  }

  public synchronized long getAverageMillis(long nowNanos) {
    return TimeUnit.NANOSECONDS.toMillis(getAverageNanos(nowNanos));
  }

  private long getAverageNanos(long nowNanos) {
    return nowNanos - lastSampleNanos < EXPIRY_NANOS ? averageNanos : 0;
  }
}

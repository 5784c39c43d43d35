package dev.mover.replication.append;

import java.time.Duration;

/**
 * The time after which a proposer stops relying on the faster follower: twice the recent mean of a
 * commit, within bounds. Thread-safe; concurrent updates may lose a sample.
 */
public final class HedgeDelay {
  private static final long MIN_DELAY_NANOS = Duration.ofMillis(3).toNanos();
  private static final long MAX_DELAY_NANOS = Duration.ofMillis(8).toNanos();
  private static final int SAMPLE_WEIGHT_DIVISOR = 16;

  private volatile long meanNanos;

  public Duration getDelay() {
    return Duration.ofNanos(Math.clamp(2 * meanNanos, MIN_DELAY_NANOS, MAX_DELAY_NANOS));
  }

  public void recordCommit(long durationNanos) {
    long previousNanos = meanNanos;
    meanNanos =
        previousNanos
            + (Math.min(durationNanos, MAX_DELAY_NANOS) - previousNanos) / SAMPLE_WEIGHT_DIVISOR;
  }
}

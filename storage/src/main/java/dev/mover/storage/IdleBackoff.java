package dev.mover.storage;

import java.time.Duration;

/**
 * Decides when a node's periodic tasks may run less often. Their wake-ups are most of an idle
 * node's CPU time. Not thread-safe.
 */
final class IdleBackoff {
  private static final long IDLE_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();
  private static final int IDLE_INTERVAL_FACTOR = 5;

  private long previousIndex = -1;
  private long lastActivityNanos;

  /** Returns the multiplier of the tasks' intervals, which is 1 unless the node is idle. */
  int computeIntervalFactor(long appliedIndex, boolean hasPendingWork, long nowNanos) {
    if (appliedIndex != previousIndex || hasPendingWork) {
      previousIndex = appliedIndex;
      lastActivityNanos = nowNanos;
    }
    return nowNanos - lastActivityNanos < IDLE_TIMEOUT_NANOS ? 1 : IDLE_INTERVAL_FACTOR;
  }
}

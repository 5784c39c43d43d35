package dev.mover.runtime.time;

import java.time.Duration;

/**
 * Decides when a node's periodic tasks may run less often. Their wake-ups are most of an idle
 * node's CPU time. Not thread-safe.
 */
public final class IdleBackoff {
  private static final long IDLE_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();
  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(5);

  private long previousIndex = -1;
  private long lastActivityNanos;

  /** Returns the lower bound of the tasks' intervals, which is zero unless the node is idle. */
  public Duration computeMinInterval(long appliedIndex, boolean hasPendingWork, long nowNanos) {
    if (appliedIndex != previousIndex || hasPendingWork) {
      previousIndex = appliedIndex;
      lastActivityNanos = nowNanos;
    }
    return nowNanos - lastActivityNanos < IDLE_TIMEOUT_NANOS ? Duration.ZERO : IDLE_INTERVAL;
  }
}

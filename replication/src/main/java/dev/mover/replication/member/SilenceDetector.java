package dev.mover.replication.member;

import java.time.Duration;

/**
 * Decides when a leader has been silent for too long. It has no clock or thread. Thread-safe.
 *
 * <p>Silence is counted in the observer's ticks, so that its own pauses and lost processor time are
 * not attributed to the leader. The timeout is a multiple of the longest recent delay, of a ping or
 * of a tick, so a loaded machine or a slow link gets a longer one.
 */
final class SilenceDetector {
  private static final Duration MIN_TICK = Duration.ofMillis(50);
  private static final int TICKS_PER_LEADER_TIMEOUT = 40;

  /** The first silent tick sends a ping, which then has at least this many to return. */
  private static final int MIN_PING_TICK_COUNT = 3;

  private static final int DELAY_FACTOR = 3;
  private static final int HALF_LIFE_TICK_COUNT = 100;
  private static final double DECAY_PER_TICK = Math.pow(0.5, 1.0 / HALF_LIFE_TICK_COUNT);

  private final Duration tick;
  private final long leaderTimeoutNanos;
  private double pingTimeoutNanos;
  private int silentTickCount;

  /** A new process, whose code is not compiled yet, starts with half of {@code leaderTimeout}. */
  SilenceDetector(Duration leaderTimeout) {
    leaderTimeoutNanos = leaderTimeout.toNanos();
    tick =
        Duration.ofNanos(
            Math.max(MIN_TICK.toNanos(), leaderTimeoutNanos / TICKS_PER_LEADER_TIMEOUT));
    pingTimeoutNanos = leaderTimeoutNanos / 2.0;
  }

  Duration getTick() {
    return tick;
  }

  /** A delay of the leader timeout or more is a failure, which says nothing about the jitter. */
  synchronized void recordDelay(long delayNanos) {
    if (delayNanos < leaderTimeoutNanos) {
      pingTimeoutNanos =
          Math.max(
              pingTimeoutNanos, (double) Math.min(DELAY_FACTOR * delayNanos, leaderTimeoutNanos));
    }
  }

  /** Counts a tick, since the previous of which the leader has been heard from or not. */
  synchronized void recordTick(boolean hasInput) {
    silentTickCount = hasInput ? 0 : silentTickCount + 1;
    pingTimeoutNanos *= DECAY_PER_TICK;
  }

  synchronized boolean isLeaderSilent() {
    return silentTickCount
        > Math.max(MIN_PING_TICK_COUNT, Math.round(pingTimeoutNanos / (double) tick.toNanos()));
  }

  synchronized Duration getSilence() {
    return tick.multipliedBy(silentTickCount);
  }
}

package dev.mover.runtime.time;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/** The jittered delays between the attempts of one request, from 0 to 100 ms. Not thread-safe. */
public final class Backoff {
  private static final long STEP_NANOS = Duration.ofMillis(2).toNanos();
  private static final long MAX_DELAY_NANOS = Duration.ofMillis(100).toNanos();

  private long delayNanos;

  /** Returns zero at first. No delay ends after {@code deadlineNanos}. */
  public Duration computeNextDelay(long deadlineNanos) {
    long jitteredNanos = ThreadLocalRandom.current().nextLong(delayNanos / 2, delayNanos + 1);
    delayNanos = Math.min(delayNanos * 3 / 2 + STEP_NANOS, MAX_DELAY_NANOS);
    return Duration.ofNanos(Math.clamp(deadlineNanos - System.nanoTime(), 0, jitteredNanos));
  }
}

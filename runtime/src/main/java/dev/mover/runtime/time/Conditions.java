package dev.mover.runtime.time;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Polls a condition, for waits that are too rare to justify signalling on a hot path. */
public final class Conditions {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private Conditions() {}

  /** Returns when {@code condition} holds or {@code timeout} has elapsed. */
  public static void waitUntil(BooleanSupplier condition, Duration timeout) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (!condition.getAsBoolean() && stopwatch.elapsed().compareTo(timeout) < 0) {
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }
}

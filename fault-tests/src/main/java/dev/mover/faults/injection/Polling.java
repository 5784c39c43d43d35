package dev.mover.faults.injection;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.runtime.text.Durations;
import java.io.IOException;
import java.time.Duration;

/** Waits for a condition of another process. */
public final class Polling {
  private static final Duration INTERVAL = Duration.ofMillis(25);

  /** A condition whose {@link IOException} counts as false. */
  @FunctionalInterface
  public interface Condition {
    boolean isSatisfied() throws IOException;
  }

  private Polling() {}

  /**
   * Returns once {@code condition} holds, or throws an exception that names {@code description}.
   */
  public static void waitUntil(String description, Duration timeout, Condition condition)
      throws IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    IOException lastFailure = null;
    do {
      try {
        if (condition.isSatisfied()) {
          return;
        }
      } catch (IOException e) {
        lastFailure = e;
      }
      Uninterruptibles.sleepUninterruptibly(INTERVAL);
    } while (System.nanoTime() - deadlineNanos < 0);
    throw new IOException(
        "timed out after " + Durations.format(timeout) + " waiting until " + description,
        lastFailure);
  }
}

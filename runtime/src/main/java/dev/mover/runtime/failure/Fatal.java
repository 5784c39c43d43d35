package dev.mover.runtime.failure;

import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stops the process after a broken invariant, so that it cannot spread incorrect state. */
public final class Fatal {
  /** The exit status of a halted process: EX_SOFTWARE. */
  public static final int EXIT_STATUS = 70;

  private static final Logger LOG = LoggerFactory.getLogger(Fatal.class);

  private Fatal() {}

  /**
   * Logs the failure and halts without running shutdown hooks. Never returns; the return type lets
   * a caller write {@code throw Fatal.halt(...)}. Later callers wait, so that they cannot truncate
   * the log message.
   */
  public static synchronized Error halt(String message, @Nullable Throwable cause) {
    try {
      LOG.error("Halting: {}", message, cause);
    } finally {
      Runtime.getRuntime().halt(EXIT_STATUS);
    }
    return new AssertionError(message, cause);
  }
}

package dev.mover.runtime.time;

import java.time.Duration;

/** An instant of the monotonic clock, after which a caller no longer expects a result. */
public record Deadline(long expiryNanos) {
  private static final long MIN_CALL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final Duration MAX_TIMEOUT = Duration.ofDays(3650);

  public static final Deadline NONE = after(MAX_TIMEOUT);

  public static Deadline after(Duration timeout) {
    return new Deadline(
        System.nanoTime() + (timeout.compareTo(MAX_TIMEOUT) > 0 ? MAX_TIMEOUT : timeout).toNanos());
  }

  public long getRemainingNanos() {
    return expiryNanos - System.nanoTime();
  }

  /**
   * Returns the timeout of one of several calls that share this deadline. It is at most {@code
   * maxTimeout}, and otherwise at least a second, so that a late call can still succeed.
   */
  public Duration computeCallTimeout(Duration maxTimeout) {
    Duration timeout = Duration.ofNanos(Math.max(getRemainingNanos(), MIN_CALL_NANOS));
    return timeout.compareTo(maxTimeout) < 0 ? timeout : maxTimeout;
  }

  public boolean isExpired() {
    return getRemainingNanos() <= 0;
  }
}

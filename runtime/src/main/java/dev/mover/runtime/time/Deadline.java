package dev.mover.runtime.time;

import java.time.Duration;

/** An instant of the monotonic clock, after which a caller no longer expects a result. */
public record Deadline(long expiryNanos) {
  private static final Duration MAX_TIMEOUT = Duration.ofDays(3650);

  public static final Deadline NONE = after(MAX_TIMEOUT);

  public static Deadline after(Duration timeout) {
    return new Deadline(
        System.nanoTime() + (timeout.compareTo(MAX_TIMEOUT) > 0 ? MAX_TIMEOUT : timeout).toNanos());
  }

  public long getRemainingNanos() {
    return expiryNanos - System.nanoTime();
  }

  public boolean isExpired() {
    return getRemainingNanos() <= 0;
  }
}

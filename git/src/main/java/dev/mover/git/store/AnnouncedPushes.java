package dev.mover.git.store;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.git.wire.GitRequests;
import dev.mover.runtime.time.Deadline;
import java.time.Duration;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * What a leader knows of the pushes that are still at their client or gateway. Gateways repeat
 * their announcements, so a push ends by its silence, and a new leader needs no earlier state.
 * Thread-safe.
 */
final class AnnouncedPushes {
  private static final Duration MAX_SILENCE =
      GitRequests.PUSH_ANNOUNCEMENT_INTERVAL.multipliedBy(6);

  /** For this time after an announcement, a prune waits for the next one. */
  private static final Duration ANNOUNCEMENT_LIFETIME = Duration.ofSeconds(30);

  /** A reflog entry has the time of its decision, and a slightly later advertisement lacks it. */
  private static final long COMMIT_MARGIN_MILLIS = 1000;

  private @Nullable Deadline expiry;
  private long oldestStartMillis = Long.MAX_VALUE;

  synchronized void recordPush(long ageMillis) {
    expiry = Deadline.after(ANNOUNCEMENT_LIFETIME);
    oldestStartMillis =
        Math.min(oldestStartMillis, System.currentTimeMillis() - ageMillis - COMMIT_MARGIN_MILLIS);
  }

  /**
   * Returns the time at which the oldest push in flight began. If there may be one, this waits for
   * the next announcements. For one caller at a time.
   */
  OptionalLong awaitOldestStartMillis() {
    synchronized (this) {
      if (expiry == null || expiry.isExpired()) {
        return OptionalLong.empty();
      }
      oldestStartMillis = Long.MAX_VALUE;
    }
    Uninterruptibles.sleepUninterruptibly(MAX_SILENCE);
    synchronized (this) {
      return oldestStartMillis == Long.MAX_VALUE
          ? OptionalLong.empty()
          : OptionalLong.of(oldestStartMillis);
    }
  }
}

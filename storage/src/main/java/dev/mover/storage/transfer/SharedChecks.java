package dev.mover.storage.transfer;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The checks that one receiver of a transfer has passed, for which the others wait. Thread-safe.
 */
final class SharedChecks {
  /** A restore that stalls before the check must not hold up the other receivers. */
  private static final Duration START_TIMEOUT = Duration.ofSeconds(3);

  private final Set<ByteString> startedIds = new HashSet<>();
  private final Set<ByteString> passedIds = new HashSet<>();
  private boolean isRestoring;

  synchronized void setRestoring(boolean isRestoring) {
    this.isRestoring = isRestoring;
    notifyAll();
  }

  synchronized void recordStarted(ByteString checkId) {
    startedIds.add(checkId);
  }

  synchronized void recordPassed(ByteString checkId) {
    passedIds.add(checkId);
    notifyAll();
  }

  /** Returns false if the local restore ends without passing the check, or is slow to start it. */
  synchronized boolean awaitPassed(ByteString checkId) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    while (isRestoring && !passedIds.contains(checkId)) {
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (startedIds.contains(checkId)) {
        wait();
      } else if (remainingNanos > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
      } else {
        return false;
      }
    }
    return passedIds.contains(checkId);
  }
}

package dev.mover.storage.state;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.collect.Comparators;
import java.time.Duration;

/**
 * Decides when this member erases its log files and payloads, which hold the writes of copies and
 * objects that have since been deleted. Thread-safe. See journal/erasure.md.
 */
final class ErasureSchedule {
  /** Deletions within this time share one erasure. */
  static final Duration MIN_DELAY = Duration.ofSeconds(30);

  /** An erasure needs a checkpoint, which would flush the replicas that a drain is deleting. */
  private static final int DRAIN_DELAY_FACTOR = 3;

  private final Stopwatch sinceRequest;
  private final Stopwatch sinceUrgentRequest;

  ErasureSchedule(Ticker ticker) {
    sinceRequest = Stopwatch.createUnstarted(ticker);
    sinceUrgentRequest = Stopwatch.createUnstarted(ticker);
  }

  /** Follows a purge or a prune, whose user waits for the data to be gone. */
  synchronized void requestUrgentErasure() {
    if (!sinceUrgentRequest.isRunning()) {
      sinceUrgentRequest.start();
    }
  }

  /** Follows the deletion of any copy, and a restart, which may have interrupted an erasure. */
  synchronized void requestErasure() {
    if (!sinceRequest.isRunning()) {
      sinceRequest.start();
    }
  }

  /** Returns true once for all requests so far, when one of them is due. */
  synchronized boolean pollErasure(Duration checkpointInterval, boolean isDeletingInBulk) {
    Duration delay =
        Comparators.max(
            MIN_DELAY, checkpointInterval.multipliedBy(isDeletingInBulk ? DRAIN_DELAY_FACTOR : 1));
    boolean isDue =
        sinceRequest.elapsed().compareTo(delay) >= 0
            || sinceUrgentRequest.elapsed().compareTo(MIN_DELAY) >= 0;
    if (isDue) {
      sinceRequest.reset();
      sinceUrgentRequest.reset();
    }
    return isDue;
  }
}

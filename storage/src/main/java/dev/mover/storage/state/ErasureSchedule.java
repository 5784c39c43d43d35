package dev.mover.storage.state;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import java.time.Duration;

/**
 * Decides when this member erases its log files and payloads, which hold the writes of copies and
 * objects that have since been deleted. Thread-safe. See journal/erasure.md.
 */
final class ErasureSchedule {
  /** Deletions within this time share one erasure. */
  static final Duration URGENT_DELAY = Duration.ofSeconds(30);

  /** The default interval of checkpoints. It leaves two minutes for one that an erasure needs. */
  static final Duration DELAY = Duration.ofMinutes(3);

  /**
   * That checkpoint would flush the replicas that a drain is deleting, so it is as late as the
   * promised five minutes allow.
   */
  private static final Duration DRAIN_DELAY = Duration.ofMinutes(4);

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
  synchronized boolean pollErasure(boolean isDeletingInBulk) {
    boolean isDue =
        sinceRequest.elapsed().compareTo(isDeletingInBulk ? DRAIN_DELAY : DELAY) >= 0
            || sinceUrgentRequest.elapsed().compareTo(URGENT_DELAY) >= 0;
    if (isDue) {
      sinceRequest.reset();
      sinceUrgentRequest.reset();
    }
    return isDue;
  }
}

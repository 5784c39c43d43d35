package dev.mover.volume.nbd;

import java.time.Duration;

/**
 * Decides how long queued writes wait for others to join their batch. Not thread-safe.
 *
 * <p>Storage commits one entry of a volume at a time. If a client replaces each acknowledged write
 * at once, small batches in flight together would each wait for two commits. Its writes therefore
 * wait for the batch in flight, and then briefly for the replacements. Sparse writes of other
 * clients are sent at once, so that they are at the leader when the previous commit ends.
 */
final class GatherPolicy {
  private static final long MAX_IN_FLIGHT_WAIT_NANOS = Duration.ofMillis(10).toNanos();

  /** A write that follows an acknowledgement within this time counts as its replacement. */
  private static final long MAX_REFILL_WAIT_NANOS = Duration.ofMillis(2).toNanos();

  /** More concurrent writes are always gathered, because a busy host delays replacements. */
  private static final int MAX_SPARSE_WRITE_COUNT = 4;

  private boolean clientReplacesWrites = true;
  private boolean awaitingReplacement;
  private int expectedWriteCount;
  private long completionNanos;
  private long deadlineNanos;

  GatherPolicy(long nowNanos) {
    deadlineNanos = nowNanos;
  }

  boolean isBatchComplete(int queuedWriteCount, int inFlightBatchCount) {
    boolean isSparse =
        Math.max(expectedWriteCount, queuedWriteCount + inFlightBatchCount)
            <= MAX_SPARSE_WRITE_COUNT;
    return (isSparse && !clientReplacesWrites)
        || (inFlightBatchCount == 0 && queuedWriteCount >= expectedWriteCount);
  }

  /** Returns the time at which an incomplete batch is sent. */
  long getDeadlineNanos() {
    return deadlineNanos;
  }

  void recordArrival(long nowNanos) {
    if (awaitingReplacement) {
      awaitingReplacement = false;
      clientReplacesWrites = nowNanos - completionNanos <= MAX_REFILL_WAIT_NANOS;
    }
  }

  void recordSend(long nowNanos) {
    deadlineNanos = nowNanos + MAX_IN_FLIGHT_WAIT_NANOS;
  }

  void recordCompletion(long nowNanos) {
    completionNanos = nowNanos;
    awaitingReplacement = true;
  }

  /** Follows the completion of the last batch in flight, which took {@code latencyNanos}. */
  void startRefill(int writeCount, long latencyNanos) {
    expectedWriteCount = writeCount;
    deadlineNanos = completionNanos + Math.min(latencyNanos / 2, MAX_REFILL_WAIT_NANOS);
  }
}

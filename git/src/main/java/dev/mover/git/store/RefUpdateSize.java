package dev.mover.git.store;

import dev.mover.git.refs.RefTable;
import dev.mover.runtime.memory.MemoryAccount;
import dev.mover.runtime.memory.MemoryReservation;
import dev.mover.runtime.time.Deadline;
import dev.mover.storage.spi.RetryableException;
import java.io.IOException;
import java.time.Duration;

/** The size of a list of ref updates, from which follows the memory to decide or apply it. */
record RefUpdateSize(int updateCount, long encodedBytes) {
  static final RefUpdateSize ZERO = new RefUpdateSize(0, 0);

  /** Above what the log's apply thread normally applies itself, since a large list may wait. */
  private static final int MIN_LARGE_BYTES = 256 << 10;

  private static final Duration OTHER_POOLS_TIMEOUT = Duration.ofSeconds(10);
  private static final int OBJECT_BYTES_PER_UPDATE = 100;

  /** The updates reach the old generation, and occupy it until after the next marking cycle. */
  private static final int GARBAGE_FACTOR = 2;

  /** The parsed update, its line in a leaf, the state record and its frame. */
  private static final int COPY_COUNT = 4;

  boolean isLarge() {
    return encodedBytes >= MIN_LARGE_BYTES;
  }

  RefUpdateSize plus(RefUpdateSize other) {
    return new RefUpdateSize(updateCount + other.updateCount, encodedBytes + other.encodedBytes);
  }

  long estimateHeapBytes() {
    return (long) updateCount * OBJECT_BYTES_PER_UPDATE + COPY_COUNT * encodedBytes;
  }

  /**
   * Waits for the memory to update {@code refs}. A committed change cannot be refused, and other
   * pools may shrink only after it is applied. If they leave too little for long, it takes what
   * they leave.
   */
  MemoryReservation reserveMemory(
      MemoryAccount account, RefTable refs, MemoryAccount.WaitListener listener)
      throws IOException {
    long sizeBytes =
        Math.min(
            GARBAGE_FACTOR * estimateHeapBytes() + refs.estimateCopiedBytes(updateCount),
            account.getMaxReservationBytes());
    while (true) {
      long requestedBytes = sizeBytes;
      Deadline deadline = Deadline.after(OTHER_POOLS_TIMEOUT);
      try {
        return account.reserve(
            requestedBytes,
            Deadline.NONE,
            () -> {
              listener.handleWait();
              if (deadline.isExpired() && requestedBytes > getLimitBytes(account)) {
                throw new RetryableException("other pools hold the memory");
              }
            });
      } catch (RetryableException e) {
        sizeBytes = Math.min(sizeBytes, getLimitBytes(account));
      }
    }
  }

  private static long getLimitBytes(MemoryAccount account) {
    return account.budget().getLimitBytes(account.pool());
  }
}

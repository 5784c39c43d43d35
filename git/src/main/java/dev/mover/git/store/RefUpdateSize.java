package dev.mover.git.store;

import dev.mover.git.refs.RefTable;
import dev.mover.runtime.Deadline;
import dev.mover.runtime.memory.MemoryAccount;
import dev.mover.runtime.memory.MemoryReservation;
import java.io.IOException;

/** The size of a list of ref updates, from which follows the memory to decide or apply it. */
record RefUpdateSize(int updateCount, long encodedBytes) {
  static final RefUpdateSize ZERO = new RefUpdateSize(0, 0);

  /** Above what the log's apply thread normally applies itself, since a large list may wait. */
  private static final int MIN_LARGE_BYTES = 256 << 10;

  private static final int OBJECT_BYTES_PER_UPDATE = 100;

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

  /** Waits for the memory to update {@code refs}. A committed change cannot be refused for size. */
  MemoryReservation reserveMemory(
      MemoryAccount account, RefTable refs, MemoryAccount.WaitListener listener)
      throws IOException {
    long sizeBytes = estimateHeapBytes() + refs.estimateCopiedBytes(updateCount);
    return account.reserve(
        Math.min(sizeBytes, account.getMaxReservationBytes()), Deadline.NONE, listener);
  }
}

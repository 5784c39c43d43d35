package dev.mover.volume.nbd;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.volume.BlockWrite;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;

/**
 * Orders the overlapping batches of one session by their arrival. Thread-safe.
 *
 * <p>Only the session writes to its volume. No other batch changes the bytes of a batch from its
 * first attempt to its last, so applying it twice equals applying it once. Two batches of trims
 * write the same zeros, and therefore need no order.
 */
final class InFlightBatches {
  private final List<Batch> batches = new ArrayList<>();

  /** Registers a batch, which may be sent once {@link Batch#awaitPredecessors} returns true. */
  Batch addBatch(List<BlockWrite> writes) {
    Batch batch = new Batch(writes);
    synchronized (this) {
      batches.stream()
          .filter(batch::conflictsWithBatch)
          .forEach(earlier -> batch.predecessors.add(earlier.completion));
      batches.add(batch);
    }
    return batch;
  }

  /** For one thread. */
  final class Batch implements AutoCloseable {
    private final RangeSet<Long> ranges = TreeRangeSet.create();
    private final List<CountDownLatch> predecessors = new ArrayList<>();
    private final CountDownLatch completion = new CountDownLatch(1);
    private final boolean hasOnlyTrims;

    private Batch(List<BlockWrite> writes) {
      hasOnlyTrims = writes.stream().noneMatch(BlockWrite::needsSpace);
      writes.forEach(write -> ranges.add(Range.closedOpen(write.offset(), write.getEndOffset())));
    }

    boolean hasPredecessors() {
      return !predecessors.isEmpty();
    }

    /** Returns whether every earlier conflicting batch was closed within {@code timeout}. */
    boolean awaitPredecessors(Duration timeout) {
      long expiryNanos = System.nanoTime() + timeout.toNanos();
      return predecessors.stream()
          .allMatch(
              predecessor ->
                  Uninterruptibles.awaitUninterruptibly(
                      predecessor, Duration.ofNanos(expiryNanos - System.nanoTime())));
    }

    @Override
    public void close() {
      synchronized (InFlightBatches.this) {
        batches.remove(this);
      }
      completion.countDown();
    }

    private boolean conflictsWithBatch(Batch other) {
      return !(hasOnlyTrims && other.hasOnlyTrims)
          && ranges.asRanges().stream().anyMatch(other.ranges::intersects);
    }
  }
}

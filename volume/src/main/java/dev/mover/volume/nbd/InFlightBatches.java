package dev.mover.volume.nbd;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.mover.volume.BlockWrite;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The batches of one session that are in flight, and which of them overlap. Thread-safe.
 *
 * <p>Only the session writes to its volume. If no other batch touches the bytes of a batch from its
 * first attempt to its last, applying it twice equals applying it once.
 */
final class InFlightBatches {
  private final List<Batch> batches = new ArrayList<>();

  /** Registers a batch, after every overlapping one that is being repeated has finished. */
  Batch addBatch(List<BlockWrite> writes) {
    Batch batch = new Batch(writes);
    while (true) {
      Batch repeated;
      synchronized (this) {
        List<Batch> conflicts = batches.stream().filter(batch::overlapsBatch).toList();
        repeated = conflicts.stream().filter(other -> other.isRepeated).findAny().orElse(null);
        if (repeated == null) {
          conflicts.forEach(other -> other.hasConflict = true);
          batch.hasConflict = !conflicts.isEmpty();
          batches.add(batch);
          return batch;
        }
      }
      repeated.completion.join();
    }
  }

  final class Batch implements AutoCloseable {
    private final RangeSet<Long> ranges = TreeRangeSet.create();
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private boolean hasConflict;
    private boolean isRepeated;

    private Batch(List<BlockWrite> writes) {
      writes.forEach(write -> ranges.add(Range.closedOpen(write.offset(), write.getEndOffset())));
    }

    /** Returns whether the batch may apply again. If so, overlapping ones wait for its close. */
    boolean tryStartRepetition() {
      synchronized (InFlightBatches.this) {
        isRepeated = !hasConflict;
        return isRepeated;
      }
    }

    @Override
    public void close() {
      synchronized (InFlightBatches.this) {
        batches.remove(this);
      }
      completion.complete(null);
    }

    private boolean overlapsBatch(Batch other) {
      return ranges.asRanges().stream().anyMatch(other.ranges::intersects);
    }
  }
}

package dev.mover.volume.store;

import java.util.BitSet;
import java.util.Set;

/**
 * Records which groups of a range are modified while it is read without the replica's lock.
 * Thread-safe.
 */
final class ReadWatch implements AutoCloseable {
  private final ChunkRange range;
  private final Set<ReadWatch> openWatches;

  /** Bit 0 is the first group of {@link #range}. */
  private BitSet modifiedGroups = new BitSet();

  /** Stays in {@code openWatches}, which is concurrent, until it is closed. */
  ReadWatch(ChunkRange range, Set<ReadWatch> openWatches) {
    this.range = range;
    this.openWatches = openWatches;
    openWatches.add(this);
  }

  void recordWrite(ChunkRange written) {
    ChunkRange overlap =
        new ChunkRange(
            Math.max(range.start(), written.start()), Math.min(range.end(), written.end()));
    if (overlap.getCount() > 0) {
      synchronized (this) {
        modifiedGroups.set(
            overlap.getFirstGroup() - range.getFirstGroup(),
            overlap.getLastGroup() - range.getFirstGroup() + 1);
      }
    }
  }

  synchronized int countModifiedGroups() {
    return modifiedGroups.cardinality();
  }

  /** Returns the groups modified since the previous call, relative to the range's first group. */
  synchronized BitSet takeModifiedGroups() {
    BitSet groups = modifiedGroups;
    modifiedGroups = new BitSet();
    return groups;
  }

  @Override
  public void close() {
    openWatches.remove(this);
  }
}

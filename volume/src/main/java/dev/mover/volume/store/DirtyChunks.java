package dev.mover.volume.store;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.List;
import java.util.stream.Stream;

/** The net effect of a sequence of tracked runs: each chunk is written, zeroed or unchanged. */
final class DirtyChunks {
  private final RangeSet<Long> written = TreeRangeSet.create();
  private final RangeSet<Long> zeroed = TreeRangeSet.create();

  /** Adds entries, oldest first. Adding a suffix of earlier entries again changes nothing. */
  void addEntries(List<ChangeTracker.Entry> entries) {
    for (ChangeTracker.Entry entry : entries) {
      Range<Long> range = entry.range().toRange();
      (entry.zeroing() ? zeroed : written).add(range);
      (entry.zeroing() ? written : zeroed).remove(range);
    }
  }

  void addWritten(ChunkRange range) {
    written.add(range.toRange());
  }

  long countWrittenChunks() {
    return streamRanges(written).mapToLong(ChunkRange::getCount).sum();
  }

  /** Returns ascending ranges, each within one group. */
  List<ChunkRange> getWrittenRanges() {
    return streamRanges(written).flatMap(range -> range.splitByGroup().stream()).toList();
  }

  List<ChunkRange> getZeroedRanges() {
    return streamRanges(zeroed).toList();
  }

  private static Stream<ChunkRange> streamRanges(RangeSet<Long> chunks) {
    return chunks.asRanges().stream().map(ChunkRange::ofRange);
  }
}

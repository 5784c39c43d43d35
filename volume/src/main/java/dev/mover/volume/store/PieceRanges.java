package dev.mover.volume.store;

import static dev.mover.volume.VolumeGeometry.CHUNK_BYTES;

import com.google.common.collect.AbstractIterator;
import dev.mover.storage.spi.SnapshotSource;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Divides ascending ranges into pieces of about equal cost, whose ranges are each within one group.
 * No two pieces share a group, whose sum they would race on.
 */
final class PieceRanges extends AbstractIterator<List<ChunkRange>> {
  static final int PIECE_CHUNKS = SnapshotSource.PIECE_BYTES / CHUNK_BYTES;

  /** Each range needs its own requests to the devices, so a short one counts as this long. */
  private static final int MIN_RANGE_COST_CHUNKS = 4;

  private final ChunkRanges ranges;
  private int rangeIndex;

  /** The chunks of the current range that earlier parts have taken. */
  private long takenChunkCount;

  PieceRanges(ChunkRanges ranges) {
    this.ranges = ranges;
  }

  @Override
  protected @Nullable List<ChunkRange> computeNext() {
    List<ChunkRange> piece = new ArrayList<>();
    long costChunks = 0;
    while (rangeIndex < ranges.getStartChunksCount()) {
      long start = ranges.getStartChunks(rangeIndex);
      ChunkRange rest =
          new ChunkRange(start + takenChunkCount, start + ranges.getChunkCounts(rangeIndex));
      if (costChunks >= PIECE_CHUNKS && piece.getLast().getFirstGroup() != rest.getFirstGroup()) {
        break;
      }
      ChunkRange part = rest.intersectGroup(rest.getFirstGroup());
      piece.add(part);
      costChunks += Math.max(part.getCount(), MIN_RANGE_COST_CHUNKS);
      takenChunkCount += part.getCount();
      if (part.equals(rest)) {
        rangeIndex++;
        takenChunkCount = 0;
      }
    }
    return piece.isEmpty() ? endOfData() : piece;
  }
}

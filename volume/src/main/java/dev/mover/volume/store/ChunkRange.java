package dev.mover.volume.store;

import static dev.mover.volume.VolumeGeometry.CHUNK_BYTES;
import static dev.mover.volume.VolumeGeometry.GROUP_CHUNKS;

import com.google.common.collect.Range;
import dev.mover.volume.VolumeGeometry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The chunks from {@code start}, inclusive, to {@code end}, exclusive. */
record ChunkRange(long start, long end) {
  static final ChunkRange ALL = new ChunkRange(0, VolumeGeometry.MAX_SIZE_BYTES / CHUNK_BYTES);

  static ChunkRange ofRun(ChunkRun run) {
    return new ChunkRange(run.getStartChunk(), run.getStartChunk() + run.getChunkCount());
  }

  /** Returns the chunks that hold the bytes from {@code startOffset} to {@code endOffset}. */
  static ChunkRange ofBytes(long startOffset, long endOffset) {
    return new ChunkRange(startOffset / CHUNK_BYTES, Math.ceilDiv(endOffset, CHUNK_BYTES));
  }

  static ChunkRange ofRange(Range<Long> chunks) {
    return new ChunkRange(chunks.lowerEndpoint(), chunks.upperEndpoint());
  }

  static ChunkRange ofGroup(int group, VolumeGeometry geometry) {
    long start = (long) group * GROUP_CHUNKS;
    return new ChunkRange(start, Math.min(start + GROUP_CHUNKS, geometry.getChunkCount()));
  }

  static ChunkRanges encodeAll(List<ChunkRange> ranges) {
    ChunkRanges.Builder encoded = ChunkRanges.newBuilder();
    ranges.forEach(range -> encoded.addStartChunks(range.start).addChunkCounts(range.getCount()));
    return encoded.build();
  }

  static List<ChunkRange> decodeAll(ChunkRanges encoded) {
    List<ChunkRange> ranges = new ArrayList<>(encoded.getStartChunksCount());
    for (int index = 0; index < encoded.getStartChunksCount(); index++) {
      long start = encoded.getStartChunks(index);
      ranges.add(new ChunkRange(start, start + encoded.getChunkCounts(index)));
    }
    return ranges;
  }

  long getCount() {
    return end - start;
  }

  long getOffsetBytes() {
    return start * CHUNK_BYTES;
  }

  long getLengthBytes() {
    return getCount() * CHUNK_BYTES;
  }

  int getFirstGroup() {
    return (int) (start / GROUP_CHUNKS);
  }

  int getLastGroup() {
    return (int) ((end - 1) / GROUP_CHUNKS);
  }

  ChunkRange intersectGroup(int group) {
    long groupStart = (long) group * GROUP_CHUNKS;
    return new ChunkRange(Math.max(start, groupStart), Math.min(end, groupStart + GROUP_CHUNKS));
  }

  List<ChunkRange> splitByGroup() {
    return IntStream.rangeClosed(getFirstGroup(), getLastGroup())
        .mapToObj(this::intersectGroup)
        .toList();
  }

  /** Returns the longest runs of chunks whose index within this range satisfies {@code filter}. */
  List<ChunkRange> selectChunks(IntPredicate filter) {
    List<ChunkRange> selected = new ArrayList<>();
    int count = Math.toIntExact(getCount());
    int runStart = 0;
    for (int index = 0; index <= count; index++) {
      if (index == count || !filter.test(index)) {
        if (runStart < index) {
          selected.add(new ChunkRange(start + runStart, start + index));
        }
        runStart = index + 1;
      }
    }
    return selected;
  }

  Range<Long> toRange() {
    return Range.closedOpen(start, end);
  }

  ChunkRun toZeroRun() {
    return ChunkRun.newBuilder().setStartChunk(start).setChunkCount(getCount()).build();
  }

  @Override
  public String toString() {
    return "bytes " + getOffsetBytes() + "-" + (end * CHUNK_BYTES - 1);
  }
}

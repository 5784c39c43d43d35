package dev.mover.volume.store;

import static dev.mover.volume.VolumeGeometry.CHUNK_BYTES;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.mover.volume.Extent;
import java.util.ArrayList;
import java.util.List;

/**
 * The runs of the committed changes up to {@code version} that a replica has not applied. A run
 * replaces whole chunks, so the result is the same if some of them are applied during a read.
 */
record ChangeOverlay(List<ChunkRun> runs, long version) {
  static final ChangeOverlay EMPTY = new ChangeOverlay(List.of(), Long.MAX_VALUE);

  /** {@code storedData} holds the chunks of {@code range}. */
  ByteString overlayData(ChunkRange range, ByteString storedData) {
    byte[] data = null;
    for (ChunkRun run : runs) {
      long end = Math.min(range.end(), ChunkRange.ofRun(run).end());
      for (long chunk = Math.max(range.start(), run.getStartChunk()); chunk < end; chunk++) {
        if (data == null) {
          data = storedData.toByteArray();
        }
        ChunkContent.getChunkData(run, chunk)
            .copyTo(data, (int) (chunk - range.start()) * CHUNK_BYTES);
      }
    }
    return data == null ? storedData : UnsafeByteOperations.unsafeWrap(data);
  }

  /** The result covers the bytes of {@code storedExtents}, or a prefix of them. */
  List<Extent> overlayExtents(long startOffset, List<Extent> storedExtents) {
    if (runs.isEmpty()) {
      return storedExtents;
    }
    RangeSet<Long> allocatedBytes = TreeRangeSet.create();
    long endOffset = startOffset;
    for (Extent extent : storedExtents) {
      if (extent.allocated()) {
        allocatedBytes.add(Range.closedOpen(endOffset, endOffset + extent.lengthBytes()));
      }
      endOffset += extent.lengthBytes();
    }
    for (ChunkRun run : runs) {
      ChunkRange chunks = ChunkRange.ofRun(run);
      Range<Long> bytes = Range.closedOpen(chunks.getOffsetBytes(), chunks.end() * CHUNK_BYTES);
      if (run.getData().isEmpty()) {
        allocatedBytes.remove(bytes);
      } else {
        allocatedBytes.add(bytes);
      }
    }
    List<Extent> extents = new ArrayList<>();
    for (long offset = startOffset; offset < endOffset && extents.size() < Extent.MAX_COUNT; ) {
      boolean isAllocated = allocatedBytes.contains(offset);
      Range<Long> bytes =
          (isAllocated ? allocatedBytes : allocatedBytes.complement())
              .subRangeSet(Range.closedOpen(offset, endOffset))
              .asRanges()
              .iterator()
              .next();
      extents.add(new Extent(bytes.upperEndpoint() - offset, isAllocated));
      offset = bytes.upperEndpoint();
    }
    return extents;
  }
}

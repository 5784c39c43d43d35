package dev.mover.volume.store;

import static dev.mover.volume.VolumeGeometry.CHUNK_BYTES;
import static dev.mover.volume.VolumeGeometry.GROUP_BYTES;
import static dev.mover.volume.VolumeGeometry.GROUP_CHUNKS;

import com.google.protobuf.ByteString;
import dev.mover.volume.BlockRead;
import dev.mover.volume.ByteStrings;
import dev.mover.volume.Extent;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;

/** Answers a client's {@link BlockRead}. */
final class ReplicaReader {
  /** Bounds the work for one list of extents. */
  private static final int MAX_EXAMINED_GROUPS = 2048;

  private final VolumeReplica replica;
  private final VolumeFiles files;

  ReplicaReader(VolumeReplica replica) {
    this.replica = replica;
    files = replica.getFiles();
  }

  void serveReads(List<BlockRead> reads, OutputStream response) throws IOException {
    // The device then serves the batch's cache misses concurrently.
    for (BlockRead read : reads.subList(1, reads.size())) {
      if (read.type() == BlockRead.Type.DATA) {
        files.prefetchData(read.offset(), read.length());
      }
    }
    for (BlockRead read : reads) {
      serveRead(read, response);
    }
  }

  private void serveRead(BlockRead read, OutputStream response) throws IOException {
    long endOffset = read.offset() + read.length();
    switch (read.type()) {
      case DATA -> writeData(read.offset(), endOffset, response);
      case EXTENTS ->
          Extent.writeList(findExtents(read.offset(), endOffset), new DataOutputStream(response));
    }
  }

  private void writeData(long startOffset, long endOffset, OutputStream response)
      throws IOException {
    for (long offset = startOffset; offset < endOffset; ) {
      ChunkRange range = getChunksInFirstGroup(offset, endOffset);
      ByteString data =
          replica
              .readContent(files, range, Caching.forClientAccess(range))
              .getVerifiedData(files.getHasher(), files.getDirectory());
      ByteString requested =
          data.substring(
              (int) (offset - range.getOffsetBytes()),
              (int) Math.min(data.size(), endOffset - range.getOffsetBytes()));
      ByteStrings.writeWithoutCopy(requested, response);
      offset += requested.size();
    }
  }

  private List<Extent> findExtents(long startOffset, long endOffset) throws IOException {
    List<Extent> extents = new ArrayList<>();
    long offset = startOffset;
    for (int count = 0;
        count < MAX_EXAMINED_GROUPS
            && offset < endOffset
            && extents.size() + GROUP_CHUNKS <= Extent.MAX_COUNT;
        count++) {
      long groupOffset = offset;
      offset = replica.readLocked(() -> appendNextExtents(groupOffset, endOffset, extents));
    }
    return extents;
  }

  /** Appends a run of empty groups, or the extents of one group, and returns the next offset. */
  private long appendNextExtents(long startOffset, long endOffset, List<Extent> extents)
      throws IOException {
    ChunkRange range = getChunksInFirstGroup(startOffset, endOffset);
    long holeEnd =
        Math.min(endOffset, (long) files.findNextGroup(range.getFirstGroup()) * GROUP_BYTES);
    if (holeEnd > startOffset) {
      appendExtent(extents, holeEnd - startOffset, false);
      return holeEnd;
    }
    byte[] hashes = files.readHashes(range);
    long offset = startOffset;
    for (int index = 0; index < range.getCount(); index++) {
      long chunkEnd = Math.min(endOffset, (range.start() + index + 1) * CHUNK_BYTES);
      appendExtent(extents, chunkEnd - offset, ChunkHashes.isAllocated(hashes, index));
      offset = chunkEnd;
    }
    return offset;
  }

  private static void appendExtent(List<Extent> extents, long lengthBytes, boolean allocated) {
    boolean merge = !extents.isEmpty() && extents.getLast().allocated() == allocated;
    extents.add(
        new Extent(lengthBytes + (merge ? extents.removeLast().lengthBytes() : 0), allocated));
  }

  private static ChunkRange getChunksInFirstGroup(long startOffset, long endOffset) {
    ChunkRange range =
        new ChunkRange(startOffset / CHUNK_BYTES, Math.ceilDiv(endOffset, CHUNK_BYTES));
    return range.intersectGroup(range.getFirstGroup());
  }
}

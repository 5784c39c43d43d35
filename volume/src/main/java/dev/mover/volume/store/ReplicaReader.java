package dev.mover.volume.store;

import static dev.mover.volume.VolumeGeometry.CHUNK_BYTES;
import static dev.mover.volume.VolumeGeometry.GROUP_BYTES;
import static dev.mover.volume.VolumeGeometry.GROUP_CHUNKS;

import com.google.protobuf.ByteString;
import dev.mover.runtime.memory.MemoryAccount;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.runtime.memory.MemoryReservation;
import dev.mover.runtime.time.Deadline;
import dev.mover.storage.spi.ReadOrigin;
import dev.mover.volume.BlockRead;
import dev.mover.volume.BulkTasks;
import dev.mover.volume.ByteStrings;
import dev.mover.volume.Extent;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Answers a client's {@link BlockRead}s, each from one version of the replica. A whole batch is
 * read and verified before its first byte is sent, so another member can serve it after damage.
 */
final class ReplicaReader {
  /** Bounds the work for one list of extents. */
  private static final int MAX_EXAMINED_GROUPS = 2048;

  private static final Duration MEMORY_TIMEOUT = Duration.ofSeconds(30);

  private final VolumeReplica replica;
  private final VolumeFiles files;

  ReplicaReader(VolumeReplica replica) {
    this.replica = replica;
    files = replica.getFiles();
  }

  void serveReads(List<BlockRead> reads, OutputStream response) throws IOException {
    long sizeBytes = 0;
    for (BlockRead read : reads) {
      sizeBytes +=
          switch (read.type()) {
            case DATA ->
                ChunkRange.ofBytes(read.offset(), read.offset() + read.length()).getLengthBytes();
            case EXTENTS -> Extent.MAX_LIST_MEMORY_BYTES;
          };
    }
    // A gateway that stops receiving holds the memory until its call times out.
    MemoryAccount account =
        MemoryBudget.PROCESS.getAccount(
            MemoryPool.VOLUME_READS,
            ReadOrigin.GATEWAY_ID.orElse(""),
            files.getDirectory().toString());
    try (MemoryReservation _ =
        account.reserve(
            Math.min(sizeBytes, account.getMaxReservationBytes()),
            Deadline.after(MEMORY_TIMEOUT))) {
      writeResults(reads, response);
    }
  }

  private void writeResults(List<BlockRead> reads, OutputStream response) throws IOException {
    // The device then serves the batch's cache misses concurrently.
    for (BlockRead read : reads.subList(1, reads.size())) {
      if (read.type() == BlockRead.Type.DATA) {
        files.prefetchData(ChunkRange.ofBytes(read.offset(), read.offset() + read.length()));
      }
    }
    List<ByteString> results = new ArrayList<>(reads.size());
    for (BlockRead read : reads) {
      long endOffset = read.offset() + read.length();
      results.add(
          switch (read.type()) {
            case DATA -> readData(read.offset(), endOffset);
            case EXTENTS -> encodeExtents(findExtents(read.offset(), endOffset));
          });
    }
    for (ByteString result : results) {
      ByteStrings.writeWithoutCopy(result, response);
    }
  }

  private ByteString readData(long startOffset, long endOffset) throws IOException {
    ChunkRange range = ChunkRange.ofBytes(startOffset, endOffset);
    List<ChunkContent> contents = replica.readGroups(files, range, Caching::forClientAccess);
    ByteString[] parts = new ByteString[contents.size()];
    BulkTasks.runForRequest(
        parts.length,
        index ->
            parts[index] =
                contents.get(index).getVerifiedData(files.getHasher(), files.getDirectory()));
    return ByteString.copyFrom(Arrays.asList(parts))
        .substring(
            (int) (startOffset - range.getOffsetBytes()),
            (int) (endOffset - range.getOffsetBytes()));
  }

  private static ByteString encodeExtents(List<Extent> extents) throws IOException {
    ByteString.Output encoded = ByteString.newOutput();
    Extent.writeList(extents, new DataOutputStream(encoded));
    return encoded.toByteString();
  }

  /**
   * The list ends before the first group that was modified during the search, but includes the
   * first step, which holds the lock.
   */
  private List<Extent> findExtents(long startOffset, long endOffset) throws IOException {
    ChunkRange range = ChunkRange.ofBytes(startOffset, endOffset);
    List<Extent> extents = new ArrayList<>();
    try (ReadWatch watch = replica.watchRange(range)) {
      long firstStepEnd =
          replica.readLocked(() -> appendNextExtents(startOffset, endOffset, extents));
      long offset = firstStepEnd;
      for (int count = 1;
          count < MAX_EXAMINED_GROUPS
              && offset < endOffset
              && extents.size() + GROUP_CHUNKS <= Extent.MAX_COUNT;
          count++) {
        long groupOffset = offset;
        offset = replica.readLocked(() -> appendNextExtents(groupOffset, endOffset, extents));
      }
      int modifiedIndex = watch.takeModifiedGroups().nextSetBit(0);
      if (modifiedIndex >= 0) {
        long modifiedOffset = (long) (range.getFirstGroup() + modifiedIndex) * GROUP_BYTES;
        removeSuffix(extents, offset - Math.max(firstStepEnd, modifiedOffset));
      }
      return extents;
    }
  }

  private static void removeSuffix(List<Extent> extents, long lengthBytes) {
    for (long remainingBytes = lengthBytes; remainingBytes > 0; ) {
      Extent last = extents.removeLast();
      remainingBytes -= last.lengthBytes();
      if (remainingBytes < 0) {
        extents.add(new Extent(-remainingBytes, last.allocated()));
      }
    }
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
    ChunkRange range = ChunkRange.ofBytes(startOffset, endOffset);
    return range.intersectGroup(range.getFirstGroup());
  }
}

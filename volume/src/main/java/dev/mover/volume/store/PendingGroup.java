package dev.mover.volume.store;

import static dev.mover.volume.VolumeGeometry.CHUNK_BYTES;
import static dev.mover.volume.VolumeGeometry.GROUP_CHUNKS;
import static dev.mover.volume.store.ChunkHashes.HASH_BYTES;
import static dev.mover.volume.store.ChunkHashes.PAGE_BYTES;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The chunks and the sum of one group that the files do not have yet. Not thread-safe. */
final class PendingGroup {
  /** The object, its array and its entries in maps. */
  private static final int GROUP_HEAP_BYTES = 768;

  /** The objects of a chunk, apart from its data. */
  private static final int CHUNK_HEAP_BYTES = 192;

  private static final int OVERWRITE_HEAP_BYTES = 24;

  private final int index;
  private final @Nullable PendingChunk[] chunks = new PendingChunk[GROUP_CHUNKS];
  private @Nullable ByteString sum;
  private long version;
  private long heapBytes = GROUP_HEAP_BYTES;
  private int dataBytes;
  private int allocatingChunkCount;

  PendingGroup(int index) {
    this.index = index;
  }

  int getIndex() {
    return index;
  }

  /** Returns the version of the latest change to the group. */
  long getVersion() {
    return version;
  }

  void setVersion(long version) {
    this.version = version;
  }

  /** Returns null if the sum is unchanged. */
  @Nullable ByteString findSum() {
    return sum;
  }

  void setSum(ByteString sum) {
    this.sum = sum;
  }

  long getHeapBytes() {
    return heapBytes;
  }

  int getDataBytes() {
    return dataBytes;
  }

  /** Returns the disk space that writing the group may allocate, with its page of hashes. */
  long getAllocationBytes() {
    return allocatingChunkCount == 0 ? 0 : (long) allocatingChunkCount * CHUNK_BYTES + PAGE_BYTES;
  }

  /** {@code chunk} is an index within the volume. */
  @Nullable PendingChunk findChunk(long chunk) {
    return chunks[(int) (chunk % GROUP_CHUNKS)];
  }

  void putChunk(long chunk, PendingChunk content) {
    PendingChunk earlier = findChunk(chunk);
    if (earlier != null) {
      countChunk(earlier, -1);
      heapBytes += OVERWRITE_HEAP_BYTES;
    }
    PendingChunk merged = earlier == null ? content : earlier.overwriteWith(content);
    chunks[(int) (chunk % GROUP_CHUNKS)] = merged;
    countChunk(merged, 1);
  }

  /** Returns a copy that shows this group on top of {@code earlier}, for reads only. */
  PendingGroup copyOver(@Nullable PendingGroup earlier) {
    PendingGroup copy = new PendingGroup(index);
    System.arraycopy(chunks, 0, copy.chunks, 0, GROUP_CHUNKS);
    copy.sum = sum;
    if (earlier != null) {
      Arrays.setAll(copy.chunks, slot -> chunks[slot] != null ? chunks[slot] : earlier.chunks[slot]);
      copy.sum = sum != null ? sum : earlier.sum;
    }
    return copy;
  }

  boolean coversRange(ChunkRange range) {
    for (long chunk = range.start(); chunk < range.end(); chunk++) {
      if (findChunk(chunk) == null) {
        return false;
      }
    }
    return true;
  }

  /** Returns {@code storedData}, which holds the chunks of {@code range}, with the pending ones. */
  ByteString overlayData(ChunkRange range, ByteString storedData) {
    ByteString data = ByteString.EMPTY;
    for (long chunk = range.start(); chunk < range.end(); chunk++) {
      PendingChunk pending = findChunk(chunk);
      if (pending != null) {
        int offset = (int) (chunk - range.start()) * CHUNK_BYTES;
        data =
            data.concat(storedData.substring(data.size(), offset))
                .concat(pending.isZero() ? ChunkContent.getZeros(CHUNK_BYTES) : pending.data());
      }
    }
    return data.concat(storedData.substring(data.size()));
  }

  /** Puts the pending hashes into the group's stored {@code page}. */
  void overlayHashes(byte[] page) {
    for (int slot = 0; slot < GROUP_CHUNKS; slot++) {
      PendingChunk pending = chunks[slot];
      if (pending != null) {
        Arrays.fill(page, slot * HASH_BYTES, (slot + 1) * HASH_BYTES, (byte) 0);
        pending.hash().copyTo(page, slot * HASH_BYTES);
      }
    }
  }

  private void countChunk(PendingChunk chunk, int count) {
    dataBytes += count * chunk.data().size();
    // The chunks of a trim share one object.
    heapBytes += chunk.isZero() ? 0 : (long) count * (CHUNK_BYTES + CHUNK_HEAP_BYTES);
    allocatingChunkCount += chunk.mayAllocate() ? count : 0;
  }
}

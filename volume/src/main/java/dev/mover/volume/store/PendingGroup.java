package dev.mover.volume.store;

import static dev.mover.volume.VolumeGeometry.CHUNK_BYTES;
import static dev.mover.volume.VolumeGeometry.GROUP_CHUNKS;
import static dev.mover.volume.store.ChunkHashes.HASH_BYTES;
import static dev.mover.volume.store.ChunkHashes.PAGE_BYTES;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The chunks and the sum of one group that the files do not have yet. Not thread-safe. */
final class PendingGroup {
  /** The object, its array and its entries in maps. */
  private static final int GROUP_HEAP_BYTES = 896;

  /** The objects of a chunk, apart from its data. */
  private static final int CHUNK_HEAP_BYTES = 160;

  private static final int OVERWRITE_HEAP_BYTES = 24;

  private final int index;
  private final @Nullable PendingChunk[] chunks = new PendingChunk[GROUP_CHUNKS];

  /** For each chunk, 1 more than the index of its hash in {@link #hashes}, or 0 if it has none. */
  private final byte[] hashPositions = new byte[GROUP_CHUNKS];

  /** In one array, because every write and read of the group needs all of them. */
  private byte[] hashes = new byte[0];

  private int hashCount;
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

  /** Returns the hash of a pending chunk that is not zero. */
  ByteString getHash(long chunk) {
    return UnsafeByteOperations.unsafeWrap(
        hashes, findHashOffset((int) (chunk % GROUP_CHUNKS)), HASH_BYTES);
  }

  /** {@code hash} is empty for zeros. */
  void putChunk(long chunk, PendingChunk content, ByteString hash) {
    putHash((int) (chunk % GROUP_CHUNKS), hash);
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
    System.arraycopy(hashPositions, 0, copy.hashPositions, 0, GROUP_CHUNKS);
    copy.hashes = hashes.clone();
    copy.hashCount = hashCount;
    copy.sum = sum != null || earlier == null ? sum : earlier.sum;
    for (int slot = 0; earlier != null && slot < GROUP_CHUNKS; slot++) {
      PendingChunk older = earlier.chunks[slot];
      PendingChunk newer = chunks[slot];
      if (older != null && newer != null) {
        copy.chunks[slot] = older.overwriteWith(newer);
      } else if (older != null) {
        copy.chunks[slot] = older;
        copy.putHash(slot, older.isZero() ? ByteString.EMPTY : earlier.getHash(slot));
      }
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
      if (hashPositions[slot] != 0) {
        System.arraycopy(hashes, findHashOffset(slot), page, slot * HASH_BYTES, HASH_BYTES);
      } else if (chunks[slot] != null) {
        Arrays.fill(page, slot * HASH_BYTES, (slot + 1) * HASH_BYTES, (byte) 0);
      }
    }
  }

  private int findHashOffset(int slot) {
    return (Byte.toUnsignedInt(hashPositions[slot]) - 1) * HASH_BYTES;
  }

  private void putHash(int slot, ByteString hash) {
    if (hashPositions[slot] == 0) {
      if (hash.isEmpty()) {
        return;
      }
      if (hashCount * HASH_BYTES == hashes.length) {
        hashes = Arrays.copyOf(hashes, Math.max(HASH_BYTES, 2 * hashes.length));
      }
      hashPositions[slot] = (byte) ++hashCount;
    }
    (hash.isEmpty() ? ChunkContent.getZeros(HASH_BYTES) : hash)
        .copyTo(hashes, findHashOffset(slot));
  }

  private void countChunk(PendingChunk chunk, int count) {
    dataBytes += count * chunk.data().size();
    // The chunks of a trim share one object.
    heapBytes += chunk.isZero() ? 0 : (long) count * (CHUNK_BYTES + CHUNK_HEAP_BYTES);
    allocatingChunkCount += chunk.mayAllocate() ? count : 0;
  }
}

package dev.mover.volume.store;

import static dev.mover.volume.VolumeGeometry.GROUP_CHUNKS;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.mover.protocol.Digest;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Operations on arrays of the hashes that {@link ChunkHasher} computes. */
final class ChunkHashes {
  static final int HASH_BYTES = 32;
  static final int PREFIX_BYTES = Long.BYTES;
  static final int PAGE_BYTES = GROUP_CHUNKS * HASH_BYTES;

  private static final byte[] ZEROS = new byte[HASH_BYTES];

  private ChunkHashes() {}

  static boolean isAllocated(byte[] hashes, int index) {
    int offset = index * HASH_BYTES;
    return !Arrays.equals(hashes, offset, offset + HASH_BYTES, ZEROS, 0, HASH_BYTES);
  }

  static int countAllocated(byte[] hashes) {
    int count = 0;
    for (int index = 0; index < hashes.length / HASH_BYTES; index++) {
      count += isAllocated(hashes, index) ? 1 : 0;
    }
    return count;
  }

  /** Returns the sum of a group's page of hashes, encoded like a hash. */
  static GroupSum computeGroupSum(int group, byte[] page) {
    Digest sum = Digest.fromHashes(page);
    ByteBuffer bytes = ByteBuffer.allocate(HASH_BYTES).putLong(sum.word0()).putLong(sum.word1());
    bytes.putLong(sum.word2()).putLong(sum.word3());
    return GroupSum.newBuilder().setGroup(group).setSum(ByteString.copyFrom(bytes.flip())).build();
  }

  static boolean differsAt(byte[] left, byte[] right, int index) {
    int offset = index * HASH_BYTES;
    return !Arrays.equals(left, offset, offset + HASH_BYTES, right, offset, offset + HASH_BYTES);
  }

  /** Returns the first 8 bytes of each hash, which identify a chunk's data in a comparison. */
  static ByteString toPrefixes(byte[] hashes) {
    ByteBuffer prefixes = ByteBuffer.allocate(hashes.length / HASH_BYTES * PREFIX_BYTES);
    for (int offset = 0; offset < hashes.length; offset += HASH_BYTES) {
      prefixes.put(hashes, offset, PREFIX_BYTES);
    }
    return UnsafeByteOperations.unsafeWrap(prefixes.array());
  }

  static long getPrefix(ByteString prefixes, int index) {
    return readLong(prefixes, index * PREFIX_BYTES);
  }

  /** Reads 8 big-endian bytes. Empty {@code bytes} stand for any number of zeros. */
  static long readLong(ByteString bytes, int offset) {
    return bytes.isEmpty()
        ? 0
        : bytes.substring(offset, offset + Long.BYTES).asReadOnlyByteBuffer().getLong();
  }

  /** Returns the offset of a chunk's hash in the page of its group. */
  static int getPageOffset(long chunk) {
    return (int) (chunk % GROUP_CHUNKS) * HASH_BYTES;
  }
}

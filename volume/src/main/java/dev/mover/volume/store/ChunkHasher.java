package dev.mover.volume.store;

import static dev.mover.volume.VolumeGeometry.CHUNK_BYTES;
import static dev.mover.volume.store.ChunkHashes.HASH_BYTES;

import com.google.common.base.Preconditions;
import com.google.protobuf.ByteString;
import dev.mover.protocol.Digest;
import java.nio.ByteBuffer;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.function.ObjIntConsumer;

/**
 * Hashes the chunks of one volume. The hash of a chunk is the SHA-256 of the volume's key, the
 * chunk's index as 8 big-endian bytes, and its data; the hash of a chunk of zeros is zero.
 *
 * <p>Without the key, a writer cannot choose chunks whose hashes add up to a given sum. Every input
 * has the same length, so length extension does not apply.
 */
final class ChunkHasher {
  private static final int DATA_OFFSET = Digest.HASH_KEY_BYTES + Long.BYTES;
  private static final byte[] ZEROS = new byte[CHUNK_BYTES];

  private final byte[] key;

  ChunkHasher(ByteString key) {
    Preconditions.checkArgument(
        key.size() == Digest.HASH_KEY_BYTES,
        "hash key has %s bytes, expected %s",
        key.size(),
        Digest.HASH_KEY_BYTES);
    this.key = key.toByteArray();
  }

  /** Hashes {@code data}, whose length is a multiple of the chunk size. */
  byte[] computeHashes(long startChunk, ByteString data) {
    return computeHashes(
        startChunk,
        data.size() / CHUNK_BYTES,
        (input, offset) -> data.substring(offset, offset + CHUNK_BYTES).copyTo(input, DATA_OFFSET));
  }

  /** Hashes {@code data} from index 0 to its limit. */
  byte[] computeHashes(long startChunk, ByteBuffer data) {
    return computeHashes(
        startChunk,
        data.limit() / CHUNK_BYTES,
        (input, offset) -> data.get(offset, input, DATA_OFFSET, CHUNK_BYTES));
  }

  /** {@code copier} places the chunk at an offset of the data in the hash's input. */
  private byte[] computeHashes(long startChunk, int count, ObjIntConsumer<byte[]> copier) {
    byte[] hashes = new byte[count * HASH_BYTES];
    byte[] input = Arrays.copyOf(key, DATA_OFFSET + CHUNK_BYTES);
    ByteBuffer fields = ByteBuffer.wrap(input);
    try {
      MessageDigest sha256 = MessageDigest.getInstance("SHA-256");
      for (int index = 0; index < count; index++) {
        copier.accept(input, index * CHUNK_BYTES);
        if (!Arrays.equals(input, DATA_OFFSET, input.length, ZEROS, 0, CHUNK_BYTES)) {
          fields.putLong(key.length, startChunk + index);
          sha256.update(input);
          sha256.digest(hashes, index * HASH_BYTES, HASH_BYTES);
        }
      }
    } catch (NoSuchAlgorithmException | DigestException e) {
      throw new IllegalStateException("every Java runtime provides SHA-256", e);
    }
    return hashes;
  }
}

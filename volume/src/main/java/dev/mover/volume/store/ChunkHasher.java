package dev.mover.volume.store;

import static dev.mover.volume.VolumeGeometry.CHUNK_BYTES;
import static dev.mover.volume.VolumeGeometry.GROUP_BYTES;
import static dev.mover.volume.store.ChunkHashes.HASH_BYTES;

import com.google.common.base.Preconditions;
import com.google.protobuf.ByteString;
import dev.mover.protocol.Digest;
import dev.mover.runtime.BulkOutputStream;
import dev.mover.volume.ByteStrings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;

/**
 * Hashes the chunks of one volume. The hash of a chunk is the SHA-256 of the volume's key, the
 * chunk's index as 8 big-endian bytes, and its data; the hash of a chunk of zeros is zero.
 *
 * <p>Without the key, a writer cannot choose chunks whose hashes add up to a given sum. Every input
 * has the same length, so length extension does not apply.
 */
final class ChunkHasher {
  private static final int DATA_OFFSET = Digest.HASH_KEY_BYTES + Long.BYTES;

  /** A group of zeros, which nothing modifies. Data that shares this array is not read. */
  static final byte[] ZEROS = new byte[GROUP_BYTES];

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
    ChunkSink sink = new ChunkSink(startChunk, data.size() / CHUNK_BYTES);
    try {
      ByteStrings.writeWithoutCopy(data, sink);
    } catch (IOException e) {
      throw new IllegalStateException("hashing performs no I/O", e);
    }
    return sink.hashes;
  }

  /** Hashes the whole chunks of {@code data} from index 0 to its limit. */
  byte[] computeHashes(long startChunk, ByteBuffer data) {
    ChunkSink sink = new ChunkSink(startChunk, data.limit() / CHUNK_BYTES);
    for (int offset = 0; offset + CHUNK_BYTES <= data.limit(); offset += CHUNK_BYTES) {
      data.get(offset, sink.input, DATA_OFFSET, CHUNK_BYTES);
      sink.finishChunk();
    }
    return sink.hashes;
  }

  /** Hashes each chunk once it has been written. */
  private final class ChunkSink extends BulkOutputStream {
    final byte[] hashes;
    final byte[] input = Arrays.copyOf(key, DATA_OFFSET + CHUNK_BYTES);
    private final MessageDigest sha256 = createSha256();
    private final long startChunk;
    private int chunkIndex;
    private int filledBytes;

    ChunkSink(long startChunk, int chunkCount) {
      this.startChunk = startChunk;
      hashes = new byte[chunkCount * HASH_BYTES];
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // The identity spares reading the array.
    public void write(byte[] bytes, int offset, int length) {
      int position = 0;
      if (bytes == ZEROS && filledBytes == 0) {
        chunkIndex += length / CHUNK_BYTES;
        position = length - length % CHUNK_BYTES;
      }
      while (position < length) {
        int count = Math.min(length - position, CHUNK_BYTES - filledBytes);
        System.arraycopy(bytes, offset + position, input, DATA_OFFSET + filledBytes, count);
        position += count;
        filledBytes += count;
        if (filledBytes == CHUNK_BYTES) {
          finishChunk();
        }
      }
    }

    void finishChunk() {
      if (!Arrays.equals(input, DATA_OFFSET, input.length, ZEROS, 0, CHUNK_BYTES)) {
        ByteBuffer.wrap(input).putLong(key.length, startChunk + chunkIndex);
        sha256.update(input);
        System.arraycopy(sha256.digest(), 0, hashes, chunkIndex * HASH_BYTES, HASH_BYTES);
      }
      chunkIndex++;
      filledBytes = 0;
    }
  }

  private static MessageDigest createSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java runtime provides SHA-256", e);
    }
  }
}

package dev.mover.volume.store;

import static dev.mover.volume.VolumeGeometry.CHUNK_BYTES;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.mover.protocol.Digest;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.volume.VolumeGeometry;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;

/** The summary of a replica at one version. The state file holds the flushed one. */
record VolumeState(long version, Digest digest, long allocatedChunkCount) {
  static final VolumeState EMPTY = new VolumeState(0, Digest.EMPTY, 0);

  /** The version of the replica's files, of change bodies and of snapshot requests. */
  static final int FORMAT_VERSION = 1;

  static final String FILE_NAME = "state";
  static final String NEXT_FILE_NAME = "state.tmp";

  /** "MOVERVOL" in ASCII. */
  private static final long MAGIC = 0x4d4f564552564f4cL;

  private static final int DIGEST_BYTES = 33;
  private static final int FILE_BYTES = 40 + DIGEST_BYTES;

  /** Every format version starts with the magic number and its version, and ends with a CRC. */
  private static final int MIN_FILE_BYTES = 16;

  static void checkFormatVersion(int formatVersion, Object subject) throws IOException {
    if (formatVersion != FORMAT_VERSION) {
      throw new IOException(
          "%s has format version %d, but this build supports only %d"
              .formatted(subject, formatVersion, FORMAT_VERSION));
    }
  }

  /** Returns the size that the state file records, or empty if {@code directory} has none. */
  static Optional<VolumeGeometry> readGeometry(Path directory) throws IOException {
    try {
      return readFields(directory).map(fields -> new VolumeGeometry(fields.getLong()));
    } catch (IllegalArgumentException e) {
      throw new CorruptCopyException(directory.resolve(FILE_NAME) + ": " + e.getMessage(), e);
    }
  }

  /** Returns the checked content of the state file after its format version. */
  private static Optional<ByteBuffer> readFields(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    byte[] bytes;
    try (InputStream input = Files.newInputStream(file)) {
      bytes = input.readNBytes(CHUNK_BYTES);
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    if (bytes.length < MIN_FILE_BYTES
        || buffer.getLong() != MAGIC
        || buffer.getInt(bytes.length - Integer.BYTES) != computeChecksum(bytes)) {
      throw new CorruptCopyException(file + " has an invalid header or checksum");
    }
    checkFormatVersion(buffer.getInt(), file);
    if (bytes.length != FILE_BYTES) {
      throw new CorruptCopyException(
          "%s has %d bytes, expected %d".formatted(file, bytes.length, FILE_BYTES));
    }
    return Optional.of(buffer);
  }

  /** Returns the flushed state, or empty if {@code directory} has no state file. */
  static Optional<VolumeState> readFile(Path directory, VolumeGeometry geometry)
      throws IOException {
    Path file = directory.resolve(FILE_NAME);
    ByteBuffer buffer = readFields(directory).orElse(null);
    if (buffer == null) {
      return Optional.empty();
    }
    if (buffer.getLong() != geometry.sizeBytes()) {
      throw new CorruptCopyException(
          "%s does not describe a volume of %d bytes".formatted(file, geometry.sizeBytes()));
    }
    long version = buffer.getLong();
    long allocatedChunkCount = buffer.getLong();
    try {
      Digest digest = Digest.fromBytes(ByteString.copyFrom(buffer, DIGEST_BYTES));
      return Optional.of(new VolumeState(version, digest, allocatedChunkCount));
    } catch (IllegalArgumentException e) {
      throw new CorruptCopyException(file + ": " + e.getMessage(), e);
    }
  }

  /** Returns the content of the state file. */
  byte[] toBytes(VolumeGeometry geometry) {
    ByteBuffer buffer = ByteBuffer.allocate(FILE_BYTES);
    buffer.putLong(MAGIC).putInt(FORMAT_VERSION).putLong(geometry.sizeBytes());
    buffer.putLong(version).putLong(allocatedChunkCount).put(digest.toBytes().toByteArray());
    buffer.putInt(computeChecksum(buffer.array()));
    return buffer.array();
  }

  private static int computeChecksum(byte[] file) {
    return Hashing.crc32c().hashBytes(file, 0, file.length - Integer.BYTES).asInt();
  }
}

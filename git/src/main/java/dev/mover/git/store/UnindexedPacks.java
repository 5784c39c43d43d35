package dev.mover.git.store;

import dev.mover.git.pack.io.ByteSource;
import dev.mover.git.store.ChunkedFile.Chunk;
import dev.mover.runtime.RandomIds;
import dev.mover.storage.spi.SavedDataTarget;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Temporary copies of the data of those packs, of any member, whose index is damaged. */
final class UnindexedPacks implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(UnindexedPacks.class);

  /** A read error loses at most this many bytes of a copy. */
  private static final int RANGE_BYTES = 256 << 10;

  /** Copies a range of a chunk of one member's pack, without verification. */
  @FunctionalInterface
  interface RangeSource {
    void copyRange(Chunk chunk, int offsetBytes, int lengthBytes, OutputStream output)
        throws IOException;
  }

  private final PackDirectory packs;
  private final SavedDataTarget.SpaceCheck spaceCheck;
  private final List<ByteSource> copies = new ArrayList<>();

  UnindexedPacks(PackDirectory packs, SavedDataTarget.SpaceCheck spaceCheck) {
    this.packs = packs;
    this.spaceCheck = spaceCheck;
  }

  /** The copies are retained until {@link #close}. */
  List<ByteSource> getCopies() {
    return copies;
  }

  void copyIfIndexIsDamaged(StoredPack pack, RangeSource source) throws IOException {
    if (matchesChecksums(pack.getFiles().getLast(), source)) {
      return;
    }
    ChunkedFile data = pack.getFiles().getFirst();
    spaceCheck.checkSpace(data.getSizeBytes());
    // After a crash, the next open of the replica deletes a file with such a name.
    Path file = packs.getDirectory().resolve(StoredPack.getDataFileName(RandomIds.generateId()));
    try (OutputStream output = Files.newOutputStream(file)) {
      copyFile(data, source, output);
      copies.add(ByteSource.openFile(file));
    } finally {
      Files.deleteIfExists(file);
    }
  }

  @Override
  public void close() {
    copies.forEach(ByteSource::release);
  }

  private static boolean matchesChecksums(ChunkedFile file, RangeSource source) {
    for (Chunk chunk : file.getChunks()) {
      CRC32C checksum = new CRC32C();
      for (int offset = 0; offset < chunk.getSizeBytes(); offset += RANGE_BYTES) {
        int lengthBytes = Math.min(RANGE_BYTES, chunk.getSizeBytes() - offset);
        checksum.update(readRange(chunk, offset, lengthBytes, source));
      }
      if ((int) checksum.getValue() != file.checksums().getChunkCrc32C(chunk.index())) {
        return false;
      }
    }
    return true;
  }

  /** Writes zeros for the bytes that {@code source} cannot supply. */
  private static void copyFile(ChunkedFile file, RangeSource source, OutputStream output)
      throws IOException {
    boolean isAfterFailure = false;
    for (Chunk chunk : file.getChunks()) {
      for (int offset = 0; offset < chunk.getSizeBytes(); offset += RANGE_BYTES) {
        int lengthBytes = Math.min(RANGE_BYTES, chunk.getSizeBytes() - offset);
        byte[] range = readRange(chunk, offset, lengthBytes, source);
        if (range.length < lengthBytes && !isAfterFailure) {
          range = readLongestPrefix(chunk, offset, lengthBytes, source);
        }
        isAfterFailure = range.length < lengthBytes;
        output.write(Arrays.copyOf(range, lengthBytes));
      }
    }
  }

  /** A member serves no byte of a range that extends beyond the end of a truncated file. */
  private static byte[] readLongestPrefix(
      Chunk chunk, int offsetBytes, int failedLengthBytes, RangeSource source) {
    byte[] prefix = new byte[0];
    for (int limit = failedLengthBytes; limit - prefix.length > 1; ) {
      int lengthBytes = (prefix.length + limit) / 2;
      byte[] range = readRange(chunk, offsetBytes, lengthBytes, source);
      if (range.length == lengthBytes) {
        prefix = range;
      } else {
        limit = lengthBytes;
      }
    }
    return prefix;
  }

  /** Returns no bytes if {@code source} fails. */
  private static byte[] readRange(
      Chunk chunk, int offsetBytes, int lengthBytes, RangeSource source) {
    ByteArrayOutputStream range = new ByteArrayOutputStream(lengthBytes);
    try {
      source.copyRange(chunk, offsetBytes, lengthBytes, range);
      return range.toByteArray();
    } catch (IOException e) {
      LOG.debug("Cannot read {} at {}", chunk.file().name(), chunk.getOffset() + offsetBytes, e);
      return new byte[0];
    }
  }
}

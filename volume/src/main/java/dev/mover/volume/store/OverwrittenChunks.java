package dev.mover.volume.store;

import static dev.mover.volume.VolumeGeometry.CHUNK_BYTES;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.volume.file.SparseFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The file that keeps the unexpected content of chunks that changes have overwritten. It exists
 * only while it has an entry. Thread-safe.
 *
 * <p>It is a sequence of records: the fields of an {@link Entry}, the chunk's data, and a CRC32C. A
 * record with another checksum was removed, or was torn before its chunk was overwritten.
 */
final class OverwrittenChunks {
  static final String FILE_NAME = "overwritten";

  private static final int DATA_OFFSET = 4 * Long.BYTES + 1;
  private static final int CHECKSUM_OFFSET = DATA_OFFSET + CHUNK_BYTES;
  private static final int RECORD_BYTES = CHECKSUM_OFFSET + Integer.BYTES;

  /**
   * One chunk that did not hold what the change with {@code version} expected.
   *
   * @param actualPrefix the hash prefix of the data that was found
   * @param expectedPrefix the hash prefix that was expected
   * @param isExpectationUncertain {@code expectedPrefix} was read from the replica after a crash,
   *     and so may belong to a write whose data had not followed it
   */
  record Entry(
      long chunk,
      long version,
      long actualPrefix,
      long expectedPrefix,
      boolean isExpectationUncertain) {}

  private final Path file;

  /** The offset of each entry's record, in the order of chunks and then of versions. */
  private final NavigableMap<Entry, Long> recordOffsets =
      new TreeMap<>(
          Comparator.comparingLong(Entry::chunk)
              .thenComparingLong(Entry::version)
              .thenComparingLong(Entry::actualPrefix));

  private long endOffset;
  private boolean needsSync;

  /** Loads the entries of the replica in {@code directory}. */
  OverwrittenChunks(Path directory) throws IOException {
    file = directory.resolve(FILE_NAME);
    if (Files.notExists(file)) {
      return;
    }
    try (SparseFile input = SparseFile.open(file, SparseFile.Mode.READ_ONLY)) {
      for (; endOffset + RECORD_BYTES <= input.getSizeBytes(); endOffset += RECORD_BYTES) {
        ByteBuffer record = ByteBuffer.wrap(input.read(endOffset, RECORD_BYTES));
        if (record.getInt(CHECKSUM_OFFSET) == computeChecksum(record)) {
          recordOffsets.put(
              new Entry(
                  record.getLong(),
                  record.getLong(),
                  record.getLong(),
                  record.getLong(),
                  record.get() != 0),
              endOffset);
        }
      }
    }
  }

  /** Returns the entries of {@code range}, in the order of chunks and then of versions. */
  synchronized List<Entry> findEntries(ChunkRange range) {
    return recordOffsets.isEmpty()
        ? List.of()
        : List.copyOf(
            recordOffsets.subMap(createBound(range.start()), createBound(range.end())).keySet());
  }

  /** Returns the first entry of {@code chunk} or of a later one. */
  synchronized Optional<Entry> findNextEntry(long chunk) {
    return Optional.ofNullable(recordOffsets.ceilingKey(createBound(chunk)));
  }

  /** Returns the saved chunk, or zeros if {@code entry} was removed meanwhile. */
  synchronized ByteString readData(Entry entry) throws IOException {
    Long offset = recordOffsets.get(entry);
    if (offset == null) {
      return ByteString.copyFrom(new byte[CHUNK_BYTES]);
    }
    try (SparseFile input = SparseFile.open(file, SparseFile.Mode.READ_ONLY)) {
      return UnsafeByteOperations.unsafeWrap(input.read(offset + DATA_OFFSET, CHUNK_BYTES));
    }
  }

  /** Adds {@code entry}, which is durable after {@link #sync}. */
  synchronized void addEntry(Entry entry, ByteString data) throws IOException {
    if (recordOffsets.containsKey(entry)) {
      return;
    }
    ByteBuffer record = ByteBuffer.allocate(RECORD_BYTES);
    record.putLong(entry.chunk).putLong(entry.version);
    record.putLong(entry.actualPrefix).putLong(entry.expectedPrefix);
    data.copyTo(record.put((byte) (entry.isExpectationUncertain ? 1 : 0)));
    writeRecord(endOffset, record.putInt(computeChecksum(record)).array());
    recordOffsets.put(entry, endOffset);
    endOffset += RECORD_BYTES;
  }

  synchronized void removeEntry(Entry entry) throws IOException {
    Long offset = recordOffsets.remove(entry);
    if (offset != null && recordOffsets.isEmpty()) {
      Files.deleteIfExists(file);
      endOffset = 0;
      needsSync = true;
    } else if (offset != null) {
      writeRecord(offset, new byte[RECORD_BYTES]);
    }
  }

  /** Makes the additions and removals so far durable. */
  synchronized void sync() throws IOException {
    if (needsSync) {
      Path directory = DurableFiles.getParent(file);
      DurableFiles.sync(Files.exists(file) ? List.of(file, directory) : List.of(directory));
      needsSync = false;
    }
  }

  private void writeRecord(long offset, byte[] record) throws IOException {
    needsSync = true;
    try (SparseFile output = SparseFile.open(file, SparseFile.Mode.CREATE)) {
      output.write(offset, UnsafeByteOperations.unsafeWrap(record));
    }
  }

  /** Returns a key that precedes every entry of {@code chunk}. */
  private static Entry createBound(long chunk) {
    return new Entry(chunk, Long.MIN_VALUE, 0, 0, false);
  }

  private static int computeChecksum(ByteBuffer record) {
    return Hashing.crc32c().hashBytes(record.slice(0, CHECKSUM_OFFSET)).asInt();
  }
}

package dev.mover.storage.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import com.google.common.io.CountingInputStream;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.namespace.Copies;
import dev.mover.runtime.failure.Fatal;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.runtime.file.PageCache;
import dev.mover.storage.replica.DeviceErrors;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The records of the DELETED copies of which this member has no replica, kept for ever in an
 * append-only file. Each entry is a length, a CRC32C and a {@link CopyRecord}; the last entry of a
 * copy counts. Thread-safe.
 *
 * <p>The file may be ahead of the checkpoint. Redo then finds the tombstone in place of the copy's
 * earlier states, and its guards reject the entries that led to it.
 *
 * <p>A start renames a damaged file to {@code tombstones.damaged}. While that exists, the store is
 * <i>incomplete</i>: lookups wait until {@link TombstoneRepairer} has copied the entries.
 */
public final class TombstoneStore {
  private static final Logger LOG = LoggerFactory.getLogger(TombstoneStore.class);
  private static final String FILE_NAME = "tombstones";
  private static final String DAMAGED_FILE_NAME = "tombstones.damaged";
  private static final int ENTRY_HEADER_BYTES = 2 * Integer.BYTES;
  private static final int MAX_RECORD_BYTES = 64 << 20;

  record Extent(long sizeBytes, long entryCount) {}

  /** Receives the record at an offset of the file, and returns whether to continue. */
  @FunctionalInterface
  interface EntryVisitor {
    boolean visitEntry(long offset, CopyRecord record) throws IOException;
  }

  private final Path path;
  private final Path damagedPath;
  private final CompletableFuture<Void> completion = new CompletableFuture<>();

  /** Unlike a channel, these files stay open when a thread that uses them is interrupted. */
  private final RandomAccessFile reader;

  private final RandomAccessFile writer;
  private final TombstoneIndex index = new TombstoneIndex();
  private volatile Extent extent = new Extent(0, 0);
  private volatile @Nullable Runnable repairAction;

  /** Opens an existing store, or an incomplete one if its file is damaged. */
  static TombstoneStore open(Path dataDirectory, long requiredBytes) throws IOException {
    Path path = dataDirectory.resolve(FILE_NAME);
    Path damagedPath = dataDirectory.resolve(DAMAGED_FILE_NAME);
    if (!DurableFiles.exists(damagedPath)) {
      TombstoneStore store = new TombstoneStore(dataDirectory);
      try {
        if (store.loadEntries(requiredBytes)) {
          store.completion.complete(null);
          return store;
        }
      } catch (IOException e) {
        if (!DeviceErrors.isDeviceError(e)) {
          throw e;
        }
      }
      store.reader.close();
      store.writer.close();
      DurableFiles.rename(path, damagedPath);
    }
    LOG.error("The tombstones in {} are damaged; copying them from another member", damagedPath);
    Files.deleteIfExists(path);
    TombstoneStore store = new TombstoneStore(dataDirectory);
    DurableFiles.syncDirectory(dataDirectory);
    return store;
  }

  private TombstoneStore(Path dataDirectory) throws IOException {
    path = dataDirectory.resolve(FILE_NAME);
    damagedPath = dataDirectory.resolve(DAMAGED_FILE_NAME);
    writer = new RandomAccessFile(path.toFile(), "rw");
    reader = new RandomAccessFile(path.toFile(), "r");
  }

  /**
   * Drops a torn end, whose deletions the checkpoint or the log still has.
   *
   * @param requiredBytes the size when the checkpoint was written
   * @return false if an entry within {@code requiredBytes} is damaged
   */
  private boolean loadEntries(long requiredBytes) throws IOException {
    rewriteTail(requiredBytes);
    AtomicLong entryCount = new AtomicLong();
    long sizeBytes =
        scanEntries(
            0,
            writer.length(),
            (offset, record) -> {
              index.addOffset(computeHash(record.getId()), offset);
              entryCount.incrementAndGet();
              return true;
            });
    if (sizeBytes < requiredBytes) {
      return false;
    }
    writer.setLength(sizeBytes);
    writer.getFD().sync();
    DurableFiles.syncDirectory(DurableFiles.getParent(path));
    extent = new Extent(sizeBytes, entryCount.get());
    return true;
  }

  /**
   * Precedes the start of the log. Earlier lookups only load the checkpoint, whose own records need
   * no tombstone, so they do not wait.
   *
   * @param action repairs the entries of a complete store in place
   */
  void enableRepair(Runnable action) {
    repairAction = action;
  }

  public boolean isComplete() {
    return completion.isDone();
  }

  /** Follows the addition of every tombstone of another member. */
  void markComplete() throws IOException {
    Files.deleteIfExists(damagedPath);
    DurableFiles.syncDirectory(DurableFiles.getParent(path));
    completion.complete(null);
  }

  /**
   * Waits for the repair of damage, and halts if that fails, since a guard that misses a tombstone
   * could revive its copy.
   */
  public Optional<CopyRecord> findTombstone(CopyId id) {
    if (repairAction != null) {
      completion.join();
    }
    return findStoredTombstone(id);
  }

  private Optional<CopyRecord> findStoredTombstone(CopyId id) {
    Runnable action = repairAction;
    try {
      return readTombstone(id);
    } catch (IOException e) {
      if (action != null && isComplete()) {
        LOG.warn("Cannot read {}: {}", path, e.toString());
        action.run();
      }
    }
    try {
      return readTombstone(id);
    } catch (IOException e) {
      throw Fatal.halt("cannot read " + path, e);
    }
  }

  private Optional<CopyRecord> readTombstone(CopyId id) throws IOException {
    synchronized (index) {
      for (long offset : index.findOffsets(computeHash(id))) {
        reader.seek(offset);
        CopyRecord record = readEntry(reader).orElseThrow(() -> createDamageException(offset));
        if (record.getId().equals(id)) {
          return Optional.of(record);
        }
      }
      return Optional.empty();
    }
  }

  /** Reads the whole file. A copy may appear again, with a later record. */
  public List<CopyRecord> listTombstones(Predicate<CopyRecord> filter) throws IOException {
    if (!isComplete()) {
      throw new IOException("the tombstones are being repaired");
    }
    List<CopyRecord> records = new ArrayList<>();
    visitEntries(0, extent, (_, record) -> !filter.test(record) || records.add(record));
    return records;
  }

  Extent getExtent() {
    return extent;
  }

  /** Makes {@code records} durable. It skips those that are stored already. */
  synchronized void addTombstones(Collection<CopyRecord> records) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Map<Long, CopyId> idsByOffset = new HashMap<>();
    for (CopyRecord record : records) {
      if (!findStoredTombstone(record.getId()).equals(Optional.of(record))) {
        idsByOffset.put(extent.sizeBytes() + bytes.size(), record.getId());
        bytes.write(encodeEntry(record));
      }
    }
    if (idsByOffset.isEmpty()) {
      return;
    }
    // After a failure, the next call overwrites what this one has written.
    writer.seek(extent.sizeBytes());
    writer.write(bytes.toByteArray());
    syncFile();
    synchronized (index) {
      idsByOffset.forEach((offset, id) -> index.addOffset(computeHash(id), offset));
    }
    extent =
        new Extent(extent.sizeBytes() + bytes.size(), extent.entryCount() + idsByOffset.size());
  }

  /** Reads every entry from the device. */
  boolean isIntact() throws IOException {
    long sizeBytes = extent.sizeBytes();
    PageCache.evictFile(path);
    return scanEntries(0, sizeBytes, (_, _) -> true) == sizeBytes;
  }

  /**
   * Rewrites each damaged entry with the record of the same copy in the checkpoint {@code source}.
   * The index still has the hash of that copy's id, and the entry's size.
   */
  void repairEntries(ByteSource source, String origin) throws IOException {
    long[] offsets;
    long sizeBytes;
    synchronized (this) {
      synchronized (index) {
        offsets = index.listOffsets();
      }
      sizeBytes = extent.sizeBytes();
    }
    CheckpointFormat.read(
        source,
        origin,
        copy -> {
          CopyRecord record = copy.getRecord();
          long offset =
              record.getState() == CopyState.DELETED ? findDamagedEntry(record.getId()) : -1;
          int position = Arrays.binarySearch(offsets, offset);
          if (position >= 0) {
            long endOffset = position + 1 < offsets.length ? offsets[position + 1] : sizeBytes;
            if (offset + ENTRY_HEADER_BYTES + record.getSerializedSize() == endOffset) {
              rewriteEntry(offset, record);
            }
          }
        });
  }

  /** Returns the offset of a damaged entry that is the only one of {@code id}, or -1. */
  private long findDamagedEntry(CopyId id) throws IOException {
    synchronized (index) {
      long damagedOffset = -1;
      for (long offset : index.findOffsets(computeHash(id))) {
        reader.seek(offset);
        Optional<CopyRecord> record = readEntry(reader);
        if (record.isEmpty()) {
          damagedOffset = offset;
        } else if (record.get().getId().equals(id)) {
          // The damaged entry may be that of another id with the same hash.
          return -1;
        }
      }
      return damagedOffset;
    }
  }

  private synchronized void rewriteEntry(long offset, CopyRecord record) throws IOException {
    synchronized (index) {
      writer.seek(offset);
      writer.write(encodeEntry(record));
    }
    syncFile();
  }

  private void syncFile() {
    try {
      writer.getFD().sync();
    } catch (IOException e) {
      throw Fatal.halt("cannot flush " + path, e);
    }
  }

  private static byte[] encodeEntry(CopyRecord record) {
    byte[] content = record.toByteArray();
    return ByteBuffer.allocate(ENTRY_HEADER_BYTES + content.length)
        .putInt(content.length)
        .putInt(Hashing.crc32c().hashBytes(content).asInt())
        .put(content)
        .array();
  }

  /** Returns the offset of the entry that {@code visitor} refused, or the end of {@code end}. */
  @CanIgnoreReturnValue
  long visitEntries(long startOffset, Extent end, EntryVisitor visitor) throws IOException {
    AtomicBoolean isRefused = new AtomicBoolean();
    long offset =
        scanEntries(
            startOffset,
            end.sizeBytes(),
            (entryOffset, record) -> {
              isRefused.set(!visitor.visitEntry(entryOffset, record));
              return !isRefused.get();
            });
    if (offset < end.sizeBytes() && !isRefused.get()) {
      throw createDamageException(offset);
    }
    return offset;
  }

  /**
   * Writes the bytes from {@code offset} again, and makes later reads see the device. Their fsync
   * may have failed, after which Linux keeps the unwritten pages as clean.
   */
  private void rewriteTail(long offset) throws IOException {
    byte[] buffer = new byte[64 << 10];
    reader.seek(offset);
    writer.seek(offset);
    for (int length; (length = reader.read(buffer)) > 0; ) {
      writer.write(buffer, 0, length);
    }
    writer.getFD().sync();
    PageCache.evictFile(path);
  }

  /** Returns the offset at which it stopped, which may be that of an invalid entry. */
  private long scanEntries(long startOffset, long endOffset, EntryVisitor visitor)
      throws IOException {
    try (InputStream file = Files.newInputStream(path)) {
      file.skipNBytes(Math.min(startOffset, endOffset));
      CountingInputStream counter = new CountingInputStream(new BufferedInputStream(file));
      DataInputStream input = new DataInputStream(counter);
      long offset = startOffset;
      while (offset + ENTRY_HEADER_BYTES < endOffset) {
        Optional<CopyRecord> record = readEntry(input);
        if (record.isEmpty() || !visitor.visitEntry(offset, record.get())) {
          break;
        }
        offset = startOffset + counter.getCount();
      }
      return offset;
    }
  }

  /** Returns empty if the entry is truncated or does not match its checksum. */
  private static Optional<CopyRecord> readEntry(DataInput input) throws IOException {
    try {
      byte[] header = new byte[ENTRY_HEADER_BYTES];
      input.readFully(header);
      int length = ByteBuffer.wrap(header).getInt(0);
      if (length <= 0 || length > MAX_RECORD_BYTES) {
        return Optional.empty();
      }
      byte[] content = new byte[length];
      input.readFully(content);
      return Hashing.crc32c().hashBytes(content).asInt()
              == ByteBuffer.wrap(header).getInt(Integer.BYTES)
          ? Optional.of(CopyRecord.parseFrom(content))
          : Optional.empty();
    } catch (EOFException e) {
      return Optional.empty();
    }
  }

  private IOException createDamageException(long offset) {
    return new IOException(path + " is damaged at byte " + offset);
  }

  private static int computeHash(CopyId id) {
    return Hashing.murmur3_32_fixed().hashString(Copies.formatId(id), UTF_8).asInt();
  }
}

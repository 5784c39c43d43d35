package dev.mover.directory;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.mover.protocol.directory.KeyValueStore;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.runtime.file.FileSystemUsage;
import dev.mover.runtime.file.FullDisk;
import dev.mover.runtime.file.SystemError;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Checkpoint;
import org.rocksdb.CompressionType;
import org.rocksdb.FlushOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.Status;
import org.rocksdb.WriteBatchWithIndex;
import org.rocksdb.WriteOptions;

/**
 * A RocksDB database without a write-ahead log. It has one column family, so a crash leaves a
 * prefix of the committed transactions, which includes all before the last {@link #flush}.
 *
 * <p>Thread-safe, except that {@link #close} must not overlap any other use.
 */
final class RocksDatabase implements Closeable {
  /** Small, because it fills with the history of moves, and the page cache serves its misses. */
  private static final long BLOCK_CACHE_BYTES = 32L << 20;

  private static final long WRITE_BUFFER_BYTES = 32L << 20;
  private static final int BLOOM_FILTER_BITS_PER_KEY = 10;
  private static final double MEMTABLE_FILTER_SIZE_RATIO = 0.02;

  private static final long MIN_FREE_BYTES = 8L << 20;
  private static final long MIN_FREE_INODE_COUNT = 32;

  @FunctionalInterface
  private interface DatabaseWrite {
    void run() throws IOException, RocksDBException;
  }

  private final LRUCache blockCache = new LRUCache(BLOCK_CACHE_BYTES);
  private final BloomFilter filter = new BloomFilter(BLOOM_FILTER_BITS_PER_KEY);
  private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
  private final Options options;
  private final Path path;
  private final RocksDB database;
  private final AtomicInteger spaceWaiterCount;
  private volatile @Nullable String corruption;

  RocksDatabase(Path path, boolean createIfMissing) throws IOException {
    this(path, createIfMissing, new AtomicInteger());
  }

  /** {@code spaceWaiterCount} counts the flushes and commits that wait for disk space. */
  RocksDatabase(Path path, boolean createIfMissing, AtomicInteger spaceWaiterCount)
      throws IOException {
    this.spaceWaiterCount = spaceWaiterCount;
    this.path = path;
    options =
        new Options()
            .setCreateIfMissing(createIfMissing)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setWriteBufferSize(WRITE_BUFFER_BYTES)
            .setMemtableWholeKeyFiltering(true)
            .setMemtablePrefixBloomSizeRatio(MEMTABLE_FILTER_SIZE_RATIO)
            .setMaxBackgroundJobs(4)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setKeepLogFileNum(2)
            .setTableFormatConfig(
                new BlockBasedTableConfig().setBlockCache(blockCache).setFilterPolicy(filter));
    try {
      database = RocksDB.open(options, path.toString());
    } catch (RocksDBException e) {
      closeOptions();
      throw wrapException(e);
    }
  }

  Path getPath() {
    return path;
  }

  Transaction beginTransaction() {
    return new Transaction();
  }

  /** Makes every committed transaction durable. Waits while the disk is full. */
  void flush() throws IOException {
    try (FlushOptions flushOptions = new FlushOptions().setWaitForFlush(true)) {
      writeWhenSpaceSuffices(
          () -> {
            Failpoints.reach("directory.flushDatabase");
            database.flush(flushOptions);
          });
    }
  }

  /** Creates a consistent copy at {@code target}, with hard links to the table files. */
  void createCheckpoint(Path target) throws IOException {
    try (FlushOptions flushOptions = new FlushOptions().setWaitForFlush(true);
        Checkpoint checkpoint = Checkpoint.create(database)) {
      database.flush(flushOptions);
      checkpoint.createCheckpoint(target.toString());
    } catch (RocksDBException e) {
      throw wrapException(e);
    }
  }

  /** Returns the message of the last operation that found a file damaged. */
  Optional<String> findCorruption() {
    return Optional.ofNullable(corruption);
  }

  void verifyChecksums() throws IOException {
    try {
      database.verifyChecksum();
    } catch (RocksDBException e) {
      throw wrapException(e);
    }
  }

  @Override
  public void close() {
    database.close();
    closeOptions();
  }

  /**
   * Waits until the memtables fit on the disk, since any write can start their flush. RocksDB does
   * not reliably resume after ENOSPC, so the caller must then reopen the database.
   */
  private void writeWhenSpaceSuffices(DatabaseWrite write) throws IOException {
    awaitSpace();
    try {
      write.run();
    } catch (RocksDBException e) {
      throw wrapException(e);
    }
  }

  /** Waits until the memtables fit on the disk. */
  void awaitSpace() throws IOException {
    FullDisk.retryWrite(path, this::checkSpace, spaceWaiterCount);
  }

  /** Throws unless the memtables fit on the disk. */
  void checkSpace() throws IOException {
    long requiredBytes;
    try {
      requiredBytes = database.getLongProperty("rocksdb.cur-size-all-mem-tables") + MIN_FREE_BYTES;
    } catch (RocksDBException e) {
      throw wrapException(e);
    }
    checkUsage(FileSystemUsage.measurePath(path), requiredBytes);
  }

  static void checkUsage(FileSystemUsage usage, long requiredBytes) throws IOException {
    if (usage.usableBytes() < requiredBytes) {
      throw SystemError.ENOSPC.createException(
          "No space left on device for a flush of " + requiredBytes + " bytes");
    }
    // A file system that allocates inodes on demand reports a total of 0.
    if (usage.totalInodeCount() > 0 && usage.usableInodeCount() < MIN_FREE_INODE_COUNT) {
      throw SystemError.ENOSPC.createException(
          "No space left on device for a flush: %d inodes are free, and it needs %d"
              .formatted(usage.usableInodeCount(), MIN_FREE_INODE_COUNT));
    }
  }

  private void closeOptions() {
    options.close();
    writeOptions.close();
    filter.close();
    blockCache.close();
  }

  private IOException wrapException(RocksDBException cause) {
    Status status = cause.getStatus();
    if (status != null && status.getCode() == Status.Code.Corruption) {
      corruption = String.valueOf(cause.getMessage());
    }
    return new IOException("database " + path + ": " + cause.getMessage(), cause);
  }

  /** Reads a snapshot plus its own writes. A failure is an {@link UncheckedIOException}. */
  final class Transaction implements KeyValueStore, AutoCloseable {
    private final Snapshot snapshot = database.getSnapshot();
    private final ReadOptions readOptions = new ReadOptions().setSnapshot(snapshot);
    private final WriteBatchWithIndex batch = new WriteBatchWithIndex(true);

    // Commands read and write the same records and counters repeatedly; these maps coalesce that.
    private final Map<String, Optional<ByteString>> cachedValues = new HashMap<>();
    private final Map<String, Optional<ByteString>> pendingWrites = new TreeMap<>();

    @Override
    public Optional<ByteString> get(String key) {
      return cachedValues.computeIfAbsent(key, this::readValue);
    }

    @Override
    public void put(String key, ByteString value) {
      writeValue(key, Optional.of(value));
    }

    @Override
    public void delete(String key) {
      writeValue(key, Optional.empty());
    }

    @Override
    public List<KeyValue> scan(String prefix, String afterKey, int limit) {
      movePendingWritesToBatch();
      // Without the upper bound, the last step would read all tombstones that follow the prefix.
      try (Slice upperBound = new Slice(encodeKey(prefix + Character.MAX_VALUE));
          ReadOptions scanOptions = new ReadOptions(readOptions).setIterateUpperBound(upperBound);
          RocksIterator iterator =
              batch.newIteratorWithBase(database.newIterator(scanOptions), scanOptions)) {
        List<KeyValue> entries = new ArrayList<>();
        iterator.seek(encodeKey(afterKey.compareTo(prefix) < 0 ? prefix : afterKey + '\0'));
        for (; entries.size() < limit && iterator.isValid(); iterator.next()) {
          String key = new String(iterator.key(), StandardCharsets.UTF_8);
          if (!key.startsWith(prefix)) {
            break;
          }
          entries.add(new KeyValue(key, UnsafeByteOperations.unsafeWrap(iterator.value())));
        }
        iterator.status();
        return entries;
      } catch (RocksDBException e) {
        throw new UncheckedIOException(wrapException(e));
      }
    }

    /** Applies the writes atomically. Only one transaction at a time may write. */
    void commit() throws IOException {
      movePendingWritesToBatch();
      writeWhenSpaceSuffices(() -> database.write(writeOptions, batch));
    }

    @Override
    public void close() {
      batch.close();
      readOptions.close();
      database.releaseSnapshot(snapshot);
    }

    private Optional<ByteString> readValue(String key) {
      try {
        return Optional.ofNullable(database.get(readOptions, encodeKey(key)))
            .map(UnsafeByteOperations::unsafeWrap);
      } catch (RocksDBException e) {
        throw new UncheckedIOException(wrapException(e));
      }
    }

    private void writeValue(String key, Optional<ByteString> value) {
      cachedValues.put(key, value);
      pendingWrites.put(key, value);
    }

    private void movePendingWritesToBatch() {
      try {
        for (Map.Entry<String, Optional<ByteString>> write : pendingWrites.entrySet()) {
          if (write.getValue().isPresent()) {
            batch.put(encodeKey(write.getKey()), write.getValue().get().toByteArray());
          } else {
            batch.delete(encodeKey(write.getKey()));
          }
        }
        pendingWrites.clear();
      } catch (RocksDBException e) {
        throw new UncheckedIOException(wrapException(e));
      }
    }

    private static byte[] encodeKey(String key) {
      return key.getBytes(StandardCharsets.UTF_8);
    }
  }
}

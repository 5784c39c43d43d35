package dev.mover.volume.store;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.mover.volume.file.SparseFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A file that exists whenever a replica's files may differ from its flushed state. A restore that
 * finds it does not trust the stored hashes. Thread-safe.
 *
 * <p>Its content is a ring buffer of write intents: the version (8 bytes), first chunk (4) and
 * chunk count (4) of the latest runs, each written before its run and never synced. They tell a
 * write that a crash tore from an outside modification.
 */
final class DirtyMarker {
  static final String FILE_NAME = "dirty";

  private static final int INTENT_BYTES = 16;
  private static final int RING_BYTES = 256 << 10;

  /** The intents of one change are contiguous, so the last one may extend past the ring. */
  private static final int MAX_FILE_BYTES = 4 * RING_BYTES;

  static final int MAX_INTENT_COUNT = RING_BYTES / INTENT_BYTES;

  /** The change with {@code version} writes the chunks from {@code start} up to {@code end}. */
  record Intent(long version, long start, long end) {}

  private final Path directory;
  private final Path file;

  /** Non-null once the marker is durable. */
  private volatile @Nullable SparseFile openFile;

  /** Unknown changes reached the files before the replica was opened. */
  private volatile boolean inherited;

  /** The latest version that began to modify the files since the replica was opened. */
  private long modifiedVersion;

  private long latestIntentVersion;
  private int nextIntentOffset;

  DirtyMarker(Path directory) throws IOException {
    this.directory = directory;
    file = directory.resolve(FILE_NAME);
    inherited = isPresent(directory);
  }

  /** Closes this marker, and returns its successor in the renamed {@code newDirectory}. */
  synchronized DirtyMarker reopenAfterRename(Path newDirectory) throws IOException {
    close();
    DirtyMarker renamed = new DirtyMarker(newDirectory);
    renamed.inherited = inherited;
    renamed.modifiedVersion = modifiedVersion;
    return renamed;
  }

  static boolean isPresent(Path directory) {
    return !Files.notExists(directory.resolve(FILE_NAME));
  }

  /** Does not wait for a creation in progress. */
  boolean isDurable() {
    return openFile != null;
  }

  boolean isInherited() {
    return inherited;
  }

  synchronized void createIfAbsent() throws IOException {
    if (openFile == null) {
      openFile = createDurably();
    }
  }

  /** Runs before the change with {@code version} grows the files. */
  synchronized void recordResize(long version) throws IOException {
    createIfAbsent();
    modifiedVersion = Math.max(modifiedVersion, version);
  }

  /** Runs before any part of the changes that {@code intents} describe is written to the files. */
  synchronized void recordModifications(List<Intent> intents) throws IOException {
    createIfAbsent();
    ByteBuffer records = ByteBuffer.allocate(intents.size() * INTENT_BYTES);
    long version = latestIntentVersion;
    for (Intent intent : intents) {
      modifiedVersion = Math.max(modifiedVersion, intent.version);
      // Redo must not overwrite the intents of the later changes.
      if (intent.version > latestIntentVersion) {
        if (intent.version != version && nextIntentOffset + records.position() >= RING_BYTES) {
          writeIntents(records, version);
          nextIntentOffset = 0;
        }
        version = intent.version;
        records
            .putLong(version)
            .putInt((int) intent.start)
            .putInt((int) (intent.end - intent.start));
      }
    }
    writeIntents(records, version);
  }

  private void writeIntents(ByteBuffer records, long lastVersion) throws IOException {
    Objects.requireNonNull(openFile).write(nextIntentOffset, records.flip());
    nextIntentOffset += records.limit();
    latestIntentVersion = lastVersion;
    records.clear();
  }

  /** Returns the chunks that the recorded changes with matching versions began to write. */
  synchronized RangeSet<Long> findWrittenChunks(LongPredicate versionFilter) throws IOException {
    RangeSet<Long> chunks = TreeRangeSet.create();
    for (ByteBuffer intents = readIntents(); intents.remaining() >= INTENT_BYTES; ) {
      long intentVersion = intents.getLong();
      long start = Integer.toUnsignedLong(intents.getInt());
      long end = start + Integer.toUnsignedLong(intents.getInt());
      if (versionFilter.test(intentVersion)) {
        chunks.add(Range.closedOpen(start, end));
      }
    }
    return chunks;
  }

  /** Records that the files were found to match the applied state. */
  synchronized void recordVerification() {
    inherited = false;
  }

  /** Deletes the marker if the files hold exactly {@code flushedVersion}. */
  synchronized void deleteIfClean(long flushedVersion) throws IOException {
    if (!inherited && modifiedVersion <= flushedVersion) {
      Files.deleteIfExists(file);
      close();
    }
  }

  synchronized void close() {
    if (openFile != null) {
      openFile.close();
      openFile = null;
    }
  }

  /** A write may be waiting for it, so this does not join a sync of the whole file system. */
  private SparseFile createDurably() throws IOException {
    SparseFile created = SparseFile.open(file, SparseFile.Mode.CREATE);
    try (SparseFile parent = SparseFile.open(directory, SparseFile.Mode.READ_ONLY)) {
      created.sync();
      parent.sync();
      latestIntentVersion = 0;
      nextIntentOffset = 0;
      ByteBuffer intents = readIntents();
      for (int offset = 0; offset + INTENT_BYTES <= intents.limit(); offset += INTENT_BYTES) {
        if (intents.getLong(offset) >= latestIntentVersion) {
          latestIntentVersion = intents.getLong(offset);
          nextIntentOffset = offset + INTENT_BYTES;
        }
      }
      return created;
    } catch (IOException e) {
      created.close();
      throw e;
    }
  }

  private ByteBuffer readIntents() throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return ByteBuffer.wrap(input.readNBytes(MAX_FILE_BYTES));
    }
  }
}

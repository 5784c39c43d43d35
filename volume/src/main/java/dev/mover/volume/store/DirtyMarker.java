package dev.mover.volume.store;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.UnsafeByteOperations;
import dev.mover.volume.file.SparseFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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

  private final Path directory;
  private final Path file;

  /** Non-null once the marker is durable. */
  private volatile @Nullable SparseFile openFile;

  /** Unknown changes reached the files before the replica was opened. */
  private boolean inherited;

  /** The latest version that began to modify the files since the replica was opened. */
  private long modifiedVersion;

  private long latestIntentVersion;
  private int nextIntentOffset;

  DirtyMarker(Path directory) throws IOException {
    this.directory = directory;
    file = directory.resolve(FILE_NAME);
    inherited = isPresent(directory);
  }

  static boolean isPresent(Path directory) {
    return !Files.notExists(directory.resolve(FILE_NAME));
  }

  /** Does not wait for a creation in progress. */
  boolean isDurable() {
    return openFile != null;
  }

  synchronized boolean isInherited() {
    return inherited;
  }

  /** Runs before the change with {@code version} writes {@code runs} to the files. */
  synchronized void recordModification(long version, List<ChunkRun> runs) throws IOException {
    modifiedVersion = version;
    if (openFile == null) {
      openFile = createDurably();
    }
    // Redo must not overwrite the intents of the later changes.
    if (version > latestIntentVersion) {
      ByteBuffer intents = ByteBuffer.allocate(runs.size() * INTENT_BYTES);
      for (ChunkRun run : runs) {
        intents
            .putLong(version)
            .putInt((int) run.getStartChunk())
            .putInt((int) run.getChunkCount());
      }
      int offset = nextIntentOffset < RING_BYTES ? nextIntentOffset : 0;
      openFile.write(offset, UnsafeByteOperations.unsafeWrap(intents.array()));
      nextIntentOffset = offset + intents.capacity();
      latestIntentVersion = version;
    }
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

  /** The next write waits for it, so this does not join a sync of the whole file system. */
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

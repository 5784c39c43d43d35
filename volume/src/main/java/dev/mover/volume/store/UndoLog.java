package dev.mover.volume.store;

import static dev.mover.volume.VolumeGeometry.CHUNK_BYTES;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.UnsafeByteOperations;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.storage.spi.SavedDataTarget.SpaceCheck;
import dev.mover.volume.file.SparseFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The chunks that a restore has overwritten, from which the replica's previous version can be
 * recovered if every source is lost. Thread-safe.
 *
 * <p>Its directory holds the previous version's metadata files, a sparse image of the saved chunks,
 * and the list of their ranges. A chunk is durable in the image before its range is listed, and its
 * range before the chunk is overwritten. The log is valid while it holds the state file.
 */
final class UndoLog {
  static final String DIRECTORY_NAME = "undo";

  private static final Logger logger = LoggerFactory.getLogger(UndoLog.class);
  private static final String RANGE_FILE = "ranges";
  private static final int RANGE_BYTES = 2 * Integer.BYTES;
  private static final List<String> MARKER_FILES =
      List.of(DirtyMarker.FILE_NAME, OverwrittenChunks.FILE_NAME);

  private final VolumeFiles files;
  private final SpaceCheck spaceCheck;
  private final Path directory;
  private final AtomicLong savedBytes = new AtomicLong();

  /** Shared by each save, and held exclusively to discard the log. */
  private final ReadWriteLock lock = new ReentrantReadWriteLock();

  private final RangeSet<Long> savedChunks = TreeRangeSet.create();
  private long rangeFileBytes;
  private boolean isValid;

  /** Continues the log in the directory of {@code files}. If there is none, saves nothing. */
  UndoLog(VolumeFiles files, SpaceCheck spaceCheck) throws IOException {
    this.files = files;
    this.spaceCheck = spaceCheck;
    directory = getDirectory(files.getDirectory());
    isValid = DurableFiles.exists(directory.resolve(VolumeState.FILE_NAME));
    if (isValid) {
      try (SparseFile image = openFile(VolumeFiles.DATA_FILE)) {
        ByteBuffer ranges = ByteBuffer.wrap(Files.readAllBytes(directory.resolve(RANGE_FILE)));
        while (ranges.remaining() >= RANGE_BYTES) {
          long start = Integer.toUnsignedLong(ranges.getInt());
          savedChunks.add(Range.closedOpen(start, start + Integer.toUnsignedLong(ranges.getInt())));
        }
        rangeFileBytes = ranges.position();
        savedBytes.set(countAllocatedBytes(image));
        // A killed process may have listed a range without a sync.
        DurableFiles.syncFile(directory.resolve(RANGE_FILE));
      } catch (IOException e) {
        discardLog(e);
      }
    }
  }

  static Path getDirectory(Path replicaDirectory) {
    return replicaDirectory.resolve(DIRECTORY_NAME);
  }

  /**
   * Starts a log if {@code replicaDirectory} holds a replica, which is incomplete afterwards. A
   * failure only prevents the rollback.
   */
  static void beginLog(Path replicaDirectory) throws IOException {
    Path directory = getDirectory(replicaDirectory);
    Path stateFile = replicaDirectory.resolve(VolumeState.FILE_NAME);
    try {
      if (DurableFiles.exists(stateFile)) {
        deleteLog(replicaDirectory);
        Files.createDirectory(directory);
        Files.createFile(directory.resolve(VolumeFiles.DATA_FILE));
        Files.createFile(directory.resolve(RANGE_FILE));
        DurableFiles.rename(stateFile, directory.resolve(VolumeState.FILE_NAME));
      }
      if (DurableFiles.exists(directory)) {
        moveMarkers(replicaDirectory, directory);
      }
    } catch (IOException e) {
      logger.warn("Cannot create {}: {}", directory, e.toString());
      deleteLog(replicaDirectory);
    }
  }

  static void deleteLog(Path replicaDirectory) throws IOException {
    Path directory = getDirectory(replicaDirectory);
    if (DurableFiles.isDirectory(directory)) {
      if (Files.deleteIfExists(directory.resolve(VolumeState.FILE_NAME))) {
        DurableFiles.syncDirectory(directory);
      }
      DurableFiles.deleteRecursively(directory);
    }
  }

  /**
   * Precedes the overwriting of {@code ranges}, which no concurrent call shares. The log is
   * discarded rather than fail the restore, or exceed the space that remains free.
   */
  void saveChunks(List<ChunkRange> ranges) throws IOException {
    try {
      lock.readLock().lock();
      try {
        if (isValid) {
          spaceCheck.checkSpace(savedBytes.get());
          appendChunks(findUnsavedRanges(ranges));
        }
      } finally {
        lock.readLock().unlock();
      }
    } catch (IOException e) {
      discardLog(e);
    }
  }

  /**
   * Makes the data, hashes and markers those of the previous version, durably. It can be repeated
   * until {@link #revertStateFile}.
   */
  synchronized void revertChunks() throws IOException {
    try (SparseFile image = openFile(VolumeFiles.DATA_FILE)) {
      for (Range<Long> chunks : savedChunks.asRanges()) {
        ChunkRange range = ChunkRange.ofRange(chunks);
        files.writeRun(range.toZeroRun(), Caching.BUFFERED);
        for (ChunkRange part : VolumeFiles.findAllocatedParts(image, CHUNK_BYTES, range)) {
          byte[] data = image.read(part.getOffsetBytes(), (int) part.getLengthBytes());
          for (ChunkRun run :
              ChunkContent.ofData(
                      files.getHasher(), part.start(), UnsafeByteOperations.unsafeWrap(data))
                  .toRuns()) {
            files.writeRun(run, Caching.BUFFERED);
          }
        }
      }
    }
    files.recomputeHashes();
    files.syncFiles(List.of());
    moveMarkers(directory, files.getDirectory());
  }

  /** Completes the rollback. */
  void revertStateFile() throws IOException {
    DurableFiles.rename(
        directory.resolve(VolumeState.FILE_NAME),
        files.getDirectory().resolve(VolumeState.FILE_NAME));
    deleteLog(files.getDirectory());
  }

  private synchronized List<ChunkRange> findUnsavedRanges(List<ChunkRange> ranges) {
    List<ChunkRange> unsaved = new ArrayList<>();
    for (ChunkRange range : ranges) {
      savedChunks
          .complement()
          .subRangeSet(range.toRange())
          .asRanges()
          .forEach(chunks -> unsaved.add(ChunkRange.ofRange(chunks)));
    }
    return unsaved;
  }

  private void appendChunks(List<ChunkRange> ranges) throws IOException {
    if (ranges.isEmpty()) {
      return;
    }
    ByteBuffer records = ByteBuffer.allocate(ranges.size() * RANGE_BYTES);
    try (SparseFile image = openFile(VolumeFiles.DATA_FILE);
        SparseFile rangeFile = openFile(RANGE_FILE)) {
      boolean hasData = false;
      for (ChunkRange range : ranges) {
        for (ChunkRange part : files.findGroupsWithData(range)) {
          spaceCheck.checkSpace(savedBytes.addAndGet(part.getLengthBytes()));
          image.write(part.getOffsetBytes(), files.readData(part, Caching.BULK));
          hasData = true;
        }
        records.putInt((int) range.start()).putInt((int) range.getCount());
      }
      if (hasData) {
        image.sync();
      }
      synchronized (this) {
        rangeFile.write(rangeFileBytes, UnsafeByteOperations.unsafeWrap(records.array()));
        rangeFileBytes += records.capacity();
        ranges.forEach(range -> savedChunks.add(range.toRange()));
      }
      rangeFile.sync();
    }
  }

  private void discardLog(IOException cause) throws IOException {
    lock.writeLock().lock();
    try {
      if (isValid) {
        logger.warn("The restore continues without {}: {}", directory, cause.toString());
        deleteLog(files.getDirectory());
        isValid = false;
      }
    } finally {
      lock.writeLock().unlock();
    }
  }

  private SparseFile openFile(String name) throws IOException {
    return SparseFile.open(directory.resolve(name), SparseFile.Mode.READ_WRITE);
  }

  private static long countAllocatedBytes(SparseFile file) throws IOException {
    long byteCount = 0;
    for (long offset = file.findData(0); offset != SparseFile.NO_DATA; ) {
      long holeOffset = file.findHole(offset);
      byteCount += holeOffset - offset;
      offset = file.findData(holeOffset);
    }
    return byteCount;
  }

  private static void moveMarkers(Path source, Path target) throws IOException {
    for (String name : MARKER_FILES) {
      if (DurableFiles.exists(source.resolve(name))) {
        DurableFiles.rename(source.resolve(name), target.resolve(name));
      }
    }
  }
}

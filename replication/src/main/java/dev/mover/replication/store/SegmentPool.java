package dev.mover.replication.store;

import dev.mover.runtime.file.DirectIo;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.runtime.file.FileDescriptors;
import dev.mover.runtime.file.FullDisk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Owns the files of a log directory and reuses them. Overwriting allocated blocks lets fdatasync
 * skip the file system's journal (journal/log-store.md). Thread-safe.
 */
final class SegmentPool implements Closeable {
  private static final int MAX_SPARE_COUNT = 32;
  private static final int ZERO_CHUNK_BYTES = 256 << 10;
  private static final ByteBuffer ZEROS = DirectIo.allocateBuffer(ZERO_CHUNK_BYTES);
  private static final String SUFFIX = ".segment";

  private final Path directory;
  private final AtomicInteger spaceWaiterCount;
  private final Set<SegmentFile> openFiles = ConcurrentHashMap.newKeySet();
  private final Deque<SegmentFile> spareFiles = new ConcurrentLinkedDeque<>();

  SegmentPool(Path directory, AtomicInteger spaceWaiterCount) {
    this.spaceWaiterCount = spaceWaiterCount;
    this.directory = directory;
  }

  /** Opens every file and returns the segments in sequence order. Other files become spares. */
  List<Segment> openSegments() throws IOException {
    DurableFiles.createDirectories(directory);
    DurableFiles.syncDirectory(directory);
    List<Segment> segments = new ArrayList<>();
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory, "*" + SUFFIX)) {
      for (Path path : paths) {
        SegmentFile file = openFile(path);
        // A killed process may have left a release unsynced. Undoing it later would leave a gap.
        file.sync();
        Segment.open(file).ifPresentOrElse(segments::add, () -> spareFiles.add(file));
      }
    }
    segments.sort(Comparator.comparingLong(segment -> segment.sequence));
    return segments;
  }

  /** Returns the spare files that are segments with a damaged header. */
  List<Segment> listDamagedSegments() throws IOException {
    List<Segment> segments = new ArrayList<>();
    for (SegmentFile file : spareFiles) {
      Segment.openDamaged(file).ifPresent(segments::add);
    }
    return segments;
  }

  boolean hasSpare() {
    return !spareFiles.isEmpty();
  }

  /** Returns a spare file, or a new empty one. */
  SegmentFile acquireFile() throws IOException {
    SegmentFile spare = spareFiles.pollLast();
    if (spare != null) {
      return spare;
    }
    Path path = allocatePath();
    FullDisk.retryWrite(path, () -> Files.write(path, new byte[0]), spaceWaiterCount);
    return createFile(path);
  }

  void preallocateSpare(long sizeBytes) throws IOException {
    if (Files.getFileStore(directory).getUsableSpace() < 2 * sizeBytes) {
      // Filling the disk, even briefly, would fail a concurrent append.
      return;
    }
    SegmentFile file = createFile(allocatePath());
    try {

      for (long offset = 0; offset < sizeBytes; offset += ZERO_CHUNK_BYTES) {
        file.writeBlocks(ZEROS.duplicate(), offset);
      }
      file.sync();
    } catch (IOException e) {
      deleteFile(file);
      throw e;
    }
    spareFiles.add(file);
  }

  /** Durably invalidates the header, so that segments released in order leave no gap. */
  void releaseFile(SegmentFile file, boolean isReusable) throws IOException {
    file.writeBlocksWithRetry(ZEROS.slice(0, DirectIo.ALIGNMENT_BYTES), 0, spaceWaiterCount);
    file.sync();
    if (isReusable && spareFiles.size() < MAX_SPARE_COUNT) {
      spareFiles.add(file);
    } else {
      deleteFile(file);
    }
  }

  /** Deletes one spare file unless it is the last. */
  void trimSpares() throws IOException {
    SegmentFile file = spareFiles.size() > 1 ? spareFiles.pollFirst() : null;
    if (file != null) {
      deleteFile(file);
    }
  }

  /** Deletes every spare file but one. */
  void deleteExcessSpares() throws IOException {
    for (int count = spareFiles.size(); count > 1; count--) {
      trimSpares();
    }
  }

  /** Deletes every spare file, and returns whether there was one. */
  boolean deleteAllSpares() throws IOException {
    boolean hadSpare = hasSpare();
    for (SegmentFile file; (file = spareFiles.pollFirst()) != null; ) {
      deleteFile(file);
    }
    return hadSpare;
  }

  @Override
  public void close() throws IOException {
    for (SegmentFile file : openFiles) {
      file.close();
    }
  }

  private Path allocatePath() {
    return directory.resolve(UUID.randomUUID() + SUFFIX);
  }

  private SegmentFile createFile(Path path) throws IOException {
    SegmentFile file = FileDescriptors.retryOpen(path, () -> openFile(path));
    return FileDescriptors.retryOpen(
        directory,
        () -> {
          DurableFiles.syncDirectory(directory);
          return file;
        });
  }

  private SegmentFile openFile(Path path) throws IOException {
    SegmentFile file = SegmentFile.open(path);
    openFiles.add(file);
    return file;
  }

  private void deleteFile(SegmentFile file) throws IOException {
    openFiles.remove(file);
    file.close();
    Files.delete(file.path());
  }
}

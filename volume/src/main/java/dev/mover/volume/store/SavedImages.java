package dev.mover.volume.store;

import static dev.mover.volume.VolumeGeometry.CHUNK_BYTES;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.RangeSet;
import com.google.protobuf.ByteString;
import dev.mover.protocol.Change;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.storage.replica.DeviceErrors;
import dev.mover.storage.spi.SavedDataTarget;
import dev.mover.storage.spi.SnapshotSource;
import dev.mover.volume.BulkTasks;
import dev.mover.volume.file.SparseFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sparse images of the unexpected chunks that repairs have overwritten: {@code data}, and {@code
 * data.2} and so on for later, different content of the same chunks. Thread-safe.
 */
final class SavedImages {
  private static final Logger LOG = LoggerFactory.getLogger(SavedImages.class);
  private static final byte[] ZERO_CHUNK = new byte[CHUNK_BYTES];

  private record ModifiedRun(long startChunk, ByteString data) {}

  private record Image(Path path, boolean hasChunk) {}

  private static final class SourceUnavailableException extends IOException {
    private static final long serialVersionUID = 1;

    SourceUnavailableException(IOException cause) {
      super(cause);
    }
  }

  private final Path replicaDirectory;
  private final SavedDataTarget target;
  private final Set<Path> unsyncedFiles = new LinkedHashSet<>();
  private boolean isReported;

  SavedImages(Path replicaDirectory, SavedDataTarget target) {
    this.replicaDirectory = replicaDirectory;
    this.target = target;
  }

  /** Returns the bytes that {@link #addChunks} would add to the images. */
  synchronized long countUnsavedBytes(long startChunk, ByteString data) throws IOException {
    long byteCount = 0;
    for (int offset = 0; offset < data.size(); offset += CHUNK_BYTES) {
      byte[] chunk = data.substring(offset, offset + CHUNK_BYTES).toByteArray();
      if (!Arrays.equals(chunk, ZERO_CHUNK)
          && !findImage(startChunk * CHUNK_BYTES + offset, chunk).hasChunk()) {
        byteCount += CHUNK_BYTES;
      }
    }
    return byteCount;
  }

  /** Throws unless a repair may add {@code byteCount} bytes in total. */
  void checkTotalSpace(long byteCount) throws IOException {
    if (byteCount > 0) {
      target.spaceCheck().checkSpace(byteCount);
    }
  }

  /** Adds the non-zero chunks of {@code data}, which are durable after {@link #syncImages}. */
  synchronized void addChunks(long startChunk, ByteString data) throws IOException {
    for (int offset = 0; offset < data.size(); offset += CHUNK_BYTES) {
      byte[] chunk = data.substring(offset, offset + CHUNK_BYTES).toByteArray();
      if (!Arrays.equals(chunk, ZERO_CHUNK)) {
        addChunk(startChunk * CHUNK_BYTES + offset, chunk);
      }
    }
  }

  /**
   * Durably adds the chunks of a closed replica that differ from their hashes and from those of
   * {@code source} if that answers, or none if they do not fit. It omits unreadable groups, and the
   * chunks that changes were writing at a crash. A power loss can drop a write intent and keep its
   * write, so it also omits the chunks whose data {@code uncommittedChanges} explain.
   */
  void saveModifiedChunks(
      VolumeFiles files,
      long flushedVersion,
      List<Change> uncommittedChanges,
      @Nullable SnapshotSource source)
      throws IOException {
    List<ChunkRun> loggedRuns = new ArrayList<>();
    for (Change change : uncommittedChanges) {
      if (change.getReceipt().getVersion() > flushedVersion && !change.getBody().isEmpty()) {
        loggedRuns.addAll(VolumeCopyStore.parseChange(change.getBody()).getRunsList());
      }
    }
    try {
      saveUnconfirmedChunks(files, flushedVersion, loggedRuns, source);
    } catch (SourceUnavailableException e) {
      LOG.debug("Every modified chunk of {} is saved", replicaDirectory, e);
      saveUnconfirmedChunks(files, flushedVersion, loggedRuns, null);
    }
  }

  private void saveUnconfirmedChunks(
      VolumeFiles files,
      long flushedVersion,
      List<ChunkRun> loggedRuns,
      @Nullable SnapshotSource source)
      throws IOException {
    RangeSet<Long> tornChunks =
        DirtyMarker.isPresent(replicaDirectory)
            ? new DirtyMarker(replicaDirectory)
                .findWrittenChunks(version -> version > flushedVersion)
            : ImmutableRangeSet.of();
    Set<Integer> modifiedGroups = new ConcurrentSkipListSet<>();
    AtomicLong unsavedBytes = new AtomicLong();
    BulkTasks.runAll(
        files.findOccupiedGroups().stream().iterator(),
        group -> {
          for (ModifiedRun run : findModifiedRuns(files, group, tornChunks, loggedRuns, source)) {
            modifiedGroups.add(group);
            unsavedBytes.addAndGet(countUnsavedBytes(run.startChunk(), run.data()));
          }
        });
    checkTotalSpace(unsavedBytes.get());
    BulkTasks.runAll(
        modifiedGroups.iterator(),
        group -> {
          for (ModifiedRun run : findModifiedRuns(files, group, tornChunks, loggedRuns, source)) {
            addChunks(run.startChunk(), run.data());
          }
        });
    syncImages();
  }

  synchronized void syncImages() throws IOException {
    if (unsyncedFiles.isEmpty()) {
      return;
    }
    List<Path> paths = new ArrayList<>(unsyncedFiles);
    paths.add(target.directory());
    DurableFiles.sync(paths);
    unsyncedFiles.clear();
    if (!isReported) {
      LOG.warn("Saved the unexpected data of {} in {}", replicaDirectory, target.directory());
      isReported = true;
    }
  }

  /** The source's hashes clear a chunk whose data is intact and whose hash is damaged. */
  private static List<ModifiedRun> findModifiedRuns(
      VolumeFiles files,
      int group,
      RangeSet<Long> tornChunks,
      List<ChunkRun> loggedRuns,
      @Nullable SnapshotSource source)
      throws IOException {
    ChunkContent content;
    try {
      content = files.readUnverifiedGroup(group);
    } catch (IOException e) {
      if (DeviceErrors.isDeviceError(e)) {
        return List.of();
      }
      throw e;
    }
    ChunkRange range = ChunkRange.ofGroup(group, files.getGeometry());
    byte[] actualHashes = files.getHasher().computeHashes(range.start(), content.getData());
    BitSet explainedIndexes = findExplainedIndexes(range, actualHashes, loggedRuns);
    IntPredicate isUnexpected =
        index ->
            ChunkHashes.differsAt(actualHashes, content.getHashes(), index)
                && !explainedIndexes.get(index)
                && !tornChunks.contains(range.start() + index);
    List<ChunkRange> modifiedRanges = range.selectChunks(isUnexpected);
    if (source != null && !modifiedRanges.isEmpty()) {
      byte[] sourceHashes = fetchHashPage(source, group);
      modifiedRanges =
          range.selectChunks(
              isUnexpected.and(index -> ChunkHashes.differsAt(actualHashes, sourceHashes, index)));
    }
    return modifiedRanges.stream()
        .map(modified -> new ModifiedRun(modified.start(), content.getSlice(modified).getData()))
        .toList();
  }

  /**
   * Returns the indexes in {@code range} of the chunks that hold the new or the previous data of
   * one of {@code runs}. Either a chunk's data or its hash may reach the disk first.
   */
  private static BitSet findExplainedIndexes(
      ChunkRange range, byte[] actualHashes, List<ChunkRun> runs) {
    ByteString actualPrefixes = ChunkHashes.toPrefixes(actualHashes);
    BitSet indexes = new BitSet();
    for (ChunkRun run : runs) {
      long endChunk = Math.min(range.end(), ChunkRange.ofRun(run).end());
      for (long chunk = Math.max(range.start(), run.getStartChunk()); chunk < endChunk; chunk++) {
        int index = (int) (chunk - range.start());
        long actualPrefix = ChunkHashes.getPrefix(actualPrefixes, index);
        long previousPrefix =
            ChunkHashes.getPrefix(run.getPreviousHashes(), (int) (chunk - run.getStartChunk()));
        if (actualPrefix == OverwriteGuard.getNewPrefix(run, chunk)
            || (run.hasPreviousHashes() && actualPrefix == previousPrefix)) {
          indexes.set(index);
        }
      }
    }
    return indexes;
  }

  private static byte[] fetchHashPage(SnapshotSource source, int group)
      throws SourceUnavailableException {
    try {
      return VolumeRestore.fetchHashPage(source, group);
    } catch (IOException e) {
      throw new SourceUnavailableException(e);
    }
  }

  private void addChunk(long offset, byte[] chunk) throws IOException {
    Image image = findImage(offset, chunk);
    if (!image.hasChunk()) {
      target.spaceCheck().checkSpace(chunk.length);
    }
    if (unsyncedFiles.isEmpty()) {
      DurableFiles.createDirectories(target.directory());
    }
    // An earlier attempt may have written the chunk without a successful fsync.
    try (SparseFile file = SparseFile.open(image.path(), SparseFile.Mode.CREATE)) {
      file.write(offset, ByteString.copyFrom(chunk));
    }
    unsyncedFiles.add(image.path());
  }

  /** Returns the first image that has {@code chunk} or zeros at {@code offset}, or is absent. */
  private Image findImage(long offset, byte[] chunk) throws IOException {
    for (int number = 1; ; number++) {
      Path path =
          target.directory().resolve(VolumeFiles.DATA_FILE + (number == 1 ? "" : "." + number));
      if (!DurableFiles.exists(path)) {
        return new Image(path, false);
      }
      try (SparseFile file = SparseFile.open(path, SparseFile.Mode.READ_ONLY)) {
        byte[] stored = DivergedVolume.readPadded(file, offset, CHUNK_BYTES);
        boolean hasChunk = Arrays.equals(stored, chunk);
        if (hasChunk || Arrays.equals(stored, ZERO_CHUNK)) {
          return new Image(path, hasChunk);
        }
      }
    }
  }
}

package dev.mover.volume.store;

import static dev.mover.volume.VolumeGeometry.CHUNK_BYTES;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.RangeSet;
import com.google.protobuf.ByteString;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.storage.replica.DeviceErrors;
import dev.mover.storage.spi.SavedDataTarget;
import dev.mover.volume.BulkTasks;
import dev.mover.volume.file.SparseFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sparse images of the unexpected chunks that repairs have overwritten: {@code data}, and {@code
 * data.2} and so on for later, different content of the same chunks. Thread-safe.
 */
final class SavedImages {
  private static final Logger LOG = LoggerFactory.getLogger(SavedImages.class);
  private static final byte[] ZERO_CHUNK = new byte[CHUNK_BYTES];

  private final Path replicaDirectory;
  private final SavedDataTarget target;
  private final Set<Path> unsyncedFiles = new LinkedHashSet<>();
  private boolean isReported;

  SavedImages(Path replicaDirectory, SavedDataTarget target) {
    this.replicaDirectory = replicaDirectory;
    this.target = target;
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
   * Durably adds the chunks of a closed replica that differ from their hashes. It omits unreadable
   * groups, and the chunks that changes were writing at a crash.
   */
  void saveModifiedChunks(VolumeFiles files, long flushedVersion) throws IOException {
    RangeSet<Long> tornChunks =
        DirtyMarker.isPresent(replicaDirectory)
            ? new DirtyMarker(replicaDirectory)
                .findWrittenChunks(version -> version > flushedVersion)
            : ImmutableRangeSet.of();
    BulkTasks.runAll(
        files.findOccupiedGroups().stream().iterator(),
        group -> addModifiedChunks(files, group, tornChunks));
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

  private void addModifiedChunks(VolumeFiles files, int group, RangeSet<Long> tornChunks)
      throws IOException {
    ChunkContent content;
    try {
      content = files.readUnverifiedGroup(group);
    } catch (IOException e) {
      if (DeviceErrors.isDeviceError(e)) {
        return;
      }
      throw e;
    }
    for (ChunkRange mismatch : content.findMismatches(files.getHasher())) {
      for (ChunkRange modified :
          mismatch.selectChunks(index -> !tornChunks.contains(mismatch.start() + index))) {
        addChunks(modified.start(), content.getSlice(modified).getData());
      }
    }
  }

  private void addChunk(long offset, byte[] chunk) throws IOException {
    target.spaceCheck().checkSpace(chunk.length);
    if (unsyncedFiles.isEmpty()) {
      DurableFiles.createDirectories(target.directory());
    }
    for (int number = 1; ; number++) {
      Path path =
          target.directory().resolve(VolumeFiles.DATA_FILE + (number == 1 ? "" : "." + number));
      try (SparseFile image = SparseFile.open(path, SparseFile.Mode.CREATE)) {
        byte[] stored = DivergedVolume.readPadded(image, offset, CHUNK_BYTES);
        if (Arrays.equals(stored, ZERO_CHUNK) || Arrays.equals(stored, chunk)) {
          image.write(offset, ByteString.copyFrom(chunk));
          unsyncedFiles.add(path);
          return;
        }
      }
    }
  }
}

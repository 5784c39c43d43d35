package dev.mover.volume.store;

import com.google.protobuf.ByteString;
import dev.mover.protocol.Change;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceSpec;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.runtime.file.PageCache;
import dev.mover.storage.spi.CopyStore;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.DivergedReplica;
import dev.mover.storage.spi.ResourceStore;
import dev.mover.storage.spi.SavedDataTarget;
import dev.mover.storage.spi.SavedReplicas;
import dev.mover.storage.spi.SnapshotSource;
import dev.mover.storage.spi.UnsyncedReplica;
import dev.mover.storage.spi.VersionedDigest;
import dev.mover.volume.VolumeGeometry;
import dev.mover.volume.file.SparseFile;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Stores a volume as a sparse raw image with hashes beside it. A directory holds a replica exactly
 * when it has a state file, which a create or restore writes last.
 */
public final class VolumeResourceStore implements ResourceStore {
  private final int trackerCapacity;

  public VolumeResourceStore() {
    this(ChangeTracker.DEFAULT_CAPACITY);
  }

  VolumeResourceStore(int trackerCapacity) {
    this.trackerCapacity = trackerCapacity;
  }

  @Override
  public ResourceKind getKind() {
    return ResourceKind.VOLUME;
  }

  @Override
  public CopyStore create(Path directory, ResourceSpec spec) throws IOException {
    if (Files.exists(directory)) {
      DurableFiles.deleteRecursively(directory);
    }
    return openAtFirstVersion(directory, spec);
  }

  /** Only a change writes the dirty marker, and a restore deletes it. */
  @Override
  public Optional<CopyStore> openUnflushed(Path directory, ResourceSpec spec) throws IOException {
    return DurableFiles.isDirectory(directory) && DirtyMarker.isPresent(directory)
        ? Optional.of(openAtFirstVersion(directory, spec))
        : Optional.empty();
  }

  @Override
  public Optional<CopyStore> open(Path directory, ResourceSpec spec) throws IOException {
    VolumeGeometry geometry = readGeometry(directory, spec);
    Optional<VolumeState> state = VolumeState.readFile(directory, geometry);
    if (state.isEmpty()) {
      return Optional.empty();
    }
    // A crash may have followed the last step of a restore.
    UndoLog.deleteLog(directory);
    VolumeFiles files = openFiles(directory, spec, geometry, SparseFile.Mode.READ_WRITE);
    return Optional.of(
        new VolumeCopyStore(new VolumeReplica(files, state.get(), trackerCapacity), state.get()));
  }

  @Override
  public CopyStore restore(
      Path directory, ResourceSpec spec, SnapshotSource source, boolean recheckExisting)
      throws IOException {
    boolean trustHashes = holdsCleanReplica(directory, spec) && !recheckExisting;
    UndoLog.deleteLog(directory);
    return restoreFiles(directory, spec, source, trustHashes, _ -> {});
  }

  @Override
  public UnsyncedReplica writeReplica(Path directory, ResourceSpec spec, SnapshotSource source)
      throws IOException {
    try (VolumeFiles files = createFiles(directory, spec, getGeometry(spec))) {
      VolumeState state =
          new VolumeRestore(files, getGeometry(spec), source, new UndoLog(files, _ -> {}))
              .copyFromSource();
      new ReplicaVerifier(new VolumeReplica(files, state, trackerCapacity), files).verifySums();
      Path stateFile =
          Files.write(directory.resolve(VolumeState.FILE_NAME), state.toBytes(files.getGeometry()));
      return new UnsyncedReplica(
          new VersionedDigest(state.version(), state.digest()),
          state.allocatedChunkCount() * VolumeGeometry.CHUNK_BYTES,
          List.of(
              directory.resolve(VolumeFiles.DATA_FILE),
              directory.resolve(VolumeFiles.HASH_FILE),
              directory.resolve(VolumeFiles.SUM_FILE),
              stateFile,
              directory));
    }
  }

  @Override
  public CopyStore restoreReversibly(
      Path directory,
      ResourceSpec spec,
      SnapshotSource source,
      SavedDataTarget.SpaceCheck spaceCheck)
      throws IOException {
    boolean trustHashes = holdsCleanReplica(directory, spec);
    UndoLog.beginLog(directory);
    return restoreFiles(directory, spec, source, trustHashes, spaceCheck);
  }

  @Override
  public void rollBackRestore(Path directory, ResourceSpec spec, long minimumVersion)
      throws IOException {
    Path undoDirectory = UndoLog.getDirectory(directory);
    if (!Files.isDirectory(undoDirectory)
        || DurableFiles.exists(directory.resolve(VolumeState.FILE_NAME))) {
      return;
    }
    Optional<VolumeState> state =
        VolumeState.readFile(undoDirectory, readGeometry(undoDirectory, spec));
    if (state.isEmpty() || state.get().version() < minimumVersion) {
      return;
    }
    VolumeGeometry previous = readGeometry(undoDirectory, spec);
    long dataBytes = Files.size(directory.resolve(VolumeFiles.DATA_FILE));
    try (VolumeFiles files =
        dataBytes == previous.getChunkCount() * VolumeGeometry.CHUNK_BYTES
            ? openFiles(directory, spec, previous, SparseFile.Mode.READ_WRITE)
            : createFiles(directory, spec, coverDataFile(directory, previous))) {
      UndoLog undoLog = new UndoLog(files, _ -> {});
      undoLog.revertChunks();
      files.resizeFiles(previous);
      files.syncFiles(List.of());
      // The files of a dirty replica match a digest only after redo.
      if (!DirtyMarker.isPresent(directory)) {
        new ReplicaVerifier(new VolumeReplica(files, state.get(), trackerCapacity), files)
            .verifySums();
      }
      undoLog.revertStateFile();
    }
  }

  private CopyStore restoreFiles(
      Path directory,
      ResourceSpec spec,
      SnapshotSource source,
      boolean trustHashes,
      SavedDataTarget.SpaceCheck spaceCheck)
      throws IOException {
    if (Files.deleteIfExists(directory.resolve(VolumeState.FILE_NAME))) {
      DurableFiles.syncDirectory(directory);
    }
    Files.deleteIfExists(directory.resolve(DirtyMarker.FILE_NAME));
    Files.deleteIfExists(directory.resolve(OverwrittenChunks.FILE_NAME));
    VolumeFiles files = createFiles(directory, spec, coverDataFile(directory, getGeometry(spec)));
    try {
      if (!trustHashes) {
        PageCache.evictFile(directory.resolve(VolumeFiles.DATA_FILE));
        files.recomputeHashes();
      }
      VolumeState state =
          new VolumeRestore(files, getGeometry(spec), source, new UndoLog(files, spaceCheck))
              .copyFromSource();
      Failpoints.reach("volume.restore.chunksReceived");
      VolumeCopyStore store =
          new VolumeCopyStore(new VolumeReplica(files, state, trackerCapacity), null);
      store.verifySumsOnce();
      store.flush();
      UndoLog.deleteLog(directory);
      return store;
    } catch (IOException | RuntimeException e) {
      files.close();
      throw e;
    }
  }

  /** A restore leaves other files in place, and needs no saved replica. */
  @Override
  public void saveForeignData(Path directory, ResourceSpec spec) throws IOException {
    List<String> names =
        DurableFiles.exists(directory) ? ForeignEntries.listNames(directory) : List.of();
    if (!names.isEmpty()) {
      SavedReplicas.saveByLinks(directory, "another program has written " + names.getFirst());
    }
  }

  @Override
  public void saveModifiedData(
      Path directory,
      ResourceSpec spec,
      boolean isCorrupt,
      List<Change> uncommittedChanges,
      @Nullable SnapshotSource source,
      SavedDataTarget target)
      throws IOException {
    if (!isCorrupt && !DirtyMarker.isPresent(directory)) {
      return;
    }
    Optional<VolumeState> state = VolumeState.readFile(directory, readGeometry(directory, spec));
    if (state.isPresent()) {
      try (VolumeFiles files = openFiles(directory, spec, SparseFile.Mode.READ_ONLY)) {
        new SavedImages(directory, target)
            .saveModifiedChunks(files, state.get().version(), uncommittedChanges, source);
      }
    }
  }

  @Override
  public long fetchSizeBytes(SnapshotSource source) throws IOException {
    return VolumeRestore.fetchSizeBytes(source);
  }

  @Override
  public void rebaseReplica(Path damagedDirectory, Path baseDirectory, ResourceSpec spec)
      throws IOException {
    VolumeState state =
        VolumeState.readFile(damagedDirectory, readGeometry(damagedDirectory, spec))
            .orElseThrow(() -> new CorruptCopyException(damagedDirectory + " has no state file"));
    try (VolumeFiles damaged = openFiles(damagedDirectory, spec, SparseFile.Mode.READ_ONLY)) {
      VolumeFiles base = openFiles(baseDirectory, spec, SparseFile.Mode.READ_WRITE);
      try (VolumeCopyStore store =
          new VolumeCopyStore(new VolumeReplica(base, state, trackerCapacity), null)) {
        base.resizeFiles(damaged.getGeometry());
        new VolumeRebase(damaged, base).addLaterWrites();
        store.flush();
        store.verify(true);
      }
    }
  }

  @Override
  public void readStoredPiece(
      Path directory, ResourceSpec spec, ByteString request, OutputStream response)
      throws IOException {
    VolumeGeometry stored = coverDataFile(directory, getGeometry(spec));
    try (VolumeFiles files = openFiles(directory, spec, stored, SparseFile.Mode.READ_ONLY)) {
      for (ChunkRange range :
          ChunkRange.decodeAll(SnapshotRequest.parseFrom(request).getRanges())) {
        files.readContent(range, Caching.forBulkTransfer(range)).writeTo(response);
      }
    }
  }

  @Override
  public List<Path> upgradeReplica(Path directory) {
    return List.of();
  }

  @Override
  public DivergedReplica openDiverged(Path directory, ResourceSpec spec) {
    return new DivergedVolume(
        directory, getGeometry(spec), new ChunkHasher(spec.getVolumeHashKey()));
  }

  private CopyStore openAtFirstVersion(Path directory, ResourceSpec spec) throws IOException {
    return new VolumeCopyStore(
        new VolumeReplica(
            createFiles(directory, spec, getGeometry(spec)), VolumeState.EMPTY, trackerCapacity),
        null);
  }

  private boolean holdsCleanReplica(Path directory, ResourceSpec spec) throws IOException {
    try {
      Optional<CopyStore> existing = open(directory, spec);
      existing.ifPresent(CopyStore::close);
      return existing.isPresent() && !DirtyMarker.isPresent(directory);
    } catch (CorruptCopyException e) {
      return false;
    }
  }

  /** The first flush makes the entries of {@code directory} and of its files durable. */
  private static VolumeFiles createFiles(Path directory, ResourceSpec spec, VolumeGeometry geometry)
      throws IOException {
    Path parent = DurableFiles.getParent(directory);
    if (!Files.isDirectory(parent)) {
      DurableFiles.createDirectories(parent);
    }
    Files.createDirectories(directory);
    return openFiles(directory, spec, geometry, SparseFile.Mode.CREATE);
  }

  private static VolumeFiles openFiles(Path directory, ResourceSpec spec, SparseFile.Mode mode)
      throws IOException {
    return openFiles(directory, spec, readGeometry(directory, spec), mode);
  }

  private static VolumeFiles openFiles(
      Path directory, ResourceSpec spec, VolumeGeometry geometry, SparseFile.Mode mode)
      throws IOException {
    return new VolumeFiles(directory, geometry, new ChunkHasher(spec.getVolumeHashKey()), mode);
  }

  /** A replica may be behind or ahead of the record that has {@code spec}, by a resize too. */
  private static VolumeGeometry readGeometry(Path directory, ResourceSpec spec) throws IOException {
    return VolumeState.readGeometry(directory).orElse(getGeometry(spec));
  }

  /** Returns a geometry that cuts off none of the data file, and is at least {@code minimum}. */
  private static VolumeGeometry coverDataFile(Path directory, VolumeGeometry minimum)
      throws IOException {
    Path file = directory.resolve(VolumeFiles.DATA_FILE);
    long fileBytes = Files.isRegularFile(file) ? Files.size(file) : 0;
    long chunkCount =
        Math.ceilDiv(
            Math.min(fileBytes, VolumeGeometry.MAX_SIZE_BYTES), VolumeGeometry.CHUNK_BYTES);
    return chunkCount > minimum.getChunkCount()
        ? new VolumeGeometry(chunkCount * VolumeGeometry.CHUNK_BYTES)
        : minimum;
  }

  private static VolumeGeometry getGeometry(ResourceSpec spec) {
    return new VolumeGeometry(spec.getVolumeSizeBytes());
  }
}

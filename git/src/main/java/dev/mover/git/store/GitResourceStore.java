package dev.mover.git.store;

import com.google.protobuf.ByteString;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.proto.Manifest;
import dev.mover.git.proto.Policy;
import dev.mover.git.proto.SnapshotRequest;
import dev.mover.git.refs.RefTable;
import dev.mover.protocol.Change;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceSpec;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.storage.spi.CopyStore;
import dev.mover.storage.spi.DivergedReplica;
import dev.mover.storage.spi.ResourceStore;
import dev.mover.storage.spi.SavedDataTarget;
import dev.mover.storage.spi.SavedReplicas;
import dev.mover.storage.spi.SnapshotSource;
import dev.mover.storage.spi.UnsyncedReplica;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Stores each replica of a repository as a bare repository. See docs/repositories.md. */
public final class GitResourceStore implements ResourceStore {
  /** A restore peels this many refs or more, so that the first reads after a cutover do not. */
  private static final int MIN_REF_COUNT_FOR_PEELING = 256;

  private final MemoryBudget budget;

  public GitResourceStore() {
    this(MemoryBudget.PROCESS);
  }

  /** {@code budget} limits the working memory. Caches always belong to the process's budget. */
  public GitResourceStore(MemoryBudget budget) {
    this.budget = budget;
  }

  /**
   * Returns the flushed policy of the replica in {@code directory}; it is empty if there is none.
   */
  public static Policy readPolicy(Path directory) throws IOException {
    Manifest manifest = new RepositoryFiles(directory).readManifest();
    return Policy.parseFrom(manifest == null ? ByteString.EMPTY : manifest.getPolicy());
  }

  @Override
  public ResourceKind getKind() {
    return ResourceKind.REPOSITORY;
  }

  @Override
  public CopyStore create(Path directory, ResourceSpec spec) throws IOException {
    DurableFiles.deleteRecursively(directory);
    return new GitCopyStore(new RepositoryFiles(directory), RepositoryState.EMPTY, null, budget);
  }

  /** Redo creates the replica again, so one that holds another program's objects is saved. */
  @Override
  public Optional<CopyStore> openUnflushed(Path directory, ResourceSpec spec) throws IOException {
    if (DurableFiles.isDirectory(directory) && ForeignFiles.list(directory).hasObjectsOfGit()) {
      SavedReplicas.saveByRename(directory, "it has another program's objects, but no state");
    }
    return Optional.empty();
  }

  @Override
  public Optional<CopyStore> open(Path directory, ResourceSpec spec) throws IOException {
    RepositoryFiles files = new RepositoryFiles(directory);
    new MetadataUndo(files).recoverFiles();
    Manifest manifest = files.recoverManifest();
    if (manifest == null) {
      return Optional.empty();
    }
    RefVerifier.LoadedRefs loaded = files.createRefVerifier().loadRefs();
    RepositoryState state = RepositoryState.fromManifest(manifest, loaded.refs(), files.getPacks());
    return Optional.of(new GitCopyStore(files, state, loaded.mismatch(), budget));
  }

  @Override
  public CopyStore restore(
      Path directory, ResourceSpec spec, SnapshotSource source, boolean recheckExisting)
      throws IOException {
    return restoreStore(directory, source, recheckExisting, /* isReversible= */ false);
  }

  @Override
  public UnsyncedReplica writeReplica(Path directory, ResourceSpec spec, SnapshotSource source)
      throws IOException {
    return new RepositoryRestore(new RepositoryFiles(directory), source, /* isReversible= */ false)
        .writeReplica();
  }

  /** Only a crash interrupts the part that needs a rollback, so {@link #open} performs that. */
  @Override
  public CopyStore restoreReversibly(
      Path directory,
      ResourceSpec spec,
      SnapshotSource source,
      SavedDataTarget.SpaceCheck spaceCheck)
      throws IOException {
    return restoreStore(directory, source, /* recheckExisting= */ false, /* isReversible= */ true);
  }

  private CopyStore restoreStore(
      Path directory, SnapshotSource source, boolean recheckExisting, boolean isReversible)
      throws IOException {
    RepositoryFiles files = new RepositoryFiles(directory);
    RepositoryState state =
        new RepositoryRestore(files, source, isReversible).restoreReplica(recheckExisting);
    GitCopyStore store = new GitCopyStore(files, state, null, budget);
    try {
      peelRefs(state);
      store.pageRefs();
      return store;
    } catch (IOException | RuntimeException e) {
      store.close();
      throw e;
    }
  }

  @Override
  public void saveForeignData(Path directory, ResourceSpec spec) throws IOException {
    RepositoryRestore.saveForeignRefs(directory);
  }

  @Override
  public void rebaseReplica(Path damagedDirectory, Path baseDirectory, ResourceSpec spec)
      throws IOException {
    new RepositoryRebase(new RepositoryFiles(damagedDirectory), new RepositoryFiles(baseDirectory))
        .addLaterWrites();
  }

  @Override
  public void readStoredPiece(
      Path directory, ResourceSpec spec, ByteString request, OutputStream response)
      throws IOException {
    SnapshotRequest.Chunk range = SnapshotRequest.parseFrom(request).getChunk();
    if (!PackFile.tryCopyRange(
        new PackDirectory(directory).getDirectory().resolve(range.getFileName()),
        (long) range.getChunkIndex() * ChunkedFile.CHUNK_BYTES + range.getOffsetBytes(),
        range.getLengthBytes(),
        response)) {
      throw new NoSuchFileException(range.getFileName());
    }
  }

  /** Version 0.1.0 wrote no .keep files. */
  @Override
  public List<Path> upgradeReplica(Path directory) throws IOException {
    PackDirectory packs = new PackDirectory(directory);
    return packs.markAllKept() ? List.of(packs.getDirectory()) : List.of();
  }

  @Override
  public void rollBackRestore(Path directory, ResourceSpec spec, long minimumVersion) {}

  @Override
  public void saveModifiedData(
      Path directory,
      ResourceSpec spec,
      boolean isCorrupt,
      List<Change> uncommittedChanges,
      @Nullable SnapshotSource source,
      SavedDataTarget target) {}

  @Override
  public long fetchSizeBytes(SnapshotSource source) {
    return 0;
  }

  @Override
  public DivergedReplica openDiverged(Path directory, ResourceSpec spec) {
    return new DivergedRepository(directory);
  }

  private static void peelRefs(RepositoryState state) throws IOException {
    RefTable refs = state.refState().refs();
    if (refs.getRefCount() >= MIN_REF_COUNT_FOR_PEELING) {
      try (ObjectReader reader = state.openReader()) {
        refs.peelAllRefs(reader::peelTags);
      } catch (UncheckedIOException e) {
        throw e.getCause();
      }
    }
  }
}

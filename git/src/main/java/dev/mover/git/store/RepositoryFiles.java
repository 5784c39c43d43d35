package dev.mover.git.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.mover.git.proto.Manifest;
import dev.mover.git.proto.StateRecord;
import dev.mover.git.refs.RefFiles;
import dev.mover.git.refs.RefTable;
import dev.mover.git.refs.RefUpdate;
import dev.mover.runtime.RandomIds;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.runtime.file.PageCache;
import dev.mover.storage.spi.CorruptCopyException;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The durable state of a replica: a bare repository and its state file. Not thread-safe.
 *
 * <p>A commit has three steps, each ending with an fsync:
 *
 * <ol>
 *   <li>New packs. A crash leaves the old state and unlisted packs, which maintenance deletes.
 *   <li>A state record with the new manifest and the pending ref writes. This is the commit point.
 *   <li>The ref files and HEAD. After a crash, {@link #recoverManifest} repeats these writes.
 * </ol>
 */
final class RepositoryFiles {
  private static final Logger LOG = LoggerFactory.getLogger(RepositoryFiles.class);

  /**
   * With preciousObjects, `git gc` does not replace the packs that the state file lists. By default
   * `git pack-refs` would unlink loose refs before packed-refs is durable.
   */
  private static final String CONFIG =
      """
      [core]
      \trepositoryformatversion = 0
      \tbare = true
      \tfsync = reference
      [extensions]
      \tpreciousObjects = true
      [gc]
      \tauto = 0
      """;

  private static final int MAX_CONFIG_BYTES = 4096;

  private final Path directory;
  private final PackDirectory packs;
  private final RefFiles refFiles;
  private final StateFile stateFile;
  private @Nullable Manifest manifest;
  private List<RefUpdate> pendingUpdates = List.of();
  private ByteString previousHeadTarget = ByteString.EMPTY;
  private boolean pendingWritesStarted;

  RepositoryFiles(Path directory) {
    this.directory = directory.toAbsolutePath();
    this.packs = new PackDirectory(this.directory);
    this.refFiles = new RefFiles(this.directory);
    this.stateFile = new StateFile(this.directory);
  }

  /**
   * Returns whether the regular {@code file} has no line but those that some release writes to
   * config.
   */
  static boolean isOwnConfig(Path file, long sizeBytes) throws IOException {
    return sizeBytes <= MAX_CONFIG_BYTES
        && CONFIG
            .lines()
            .toList()
            .containsAll(new String(Files.readAllBytes(file), ISO_8859_1).lines().toList());
  }

  /** Replaces a config that has other lines, after linking it into {@code savedDirectory}. */
  static void repairConfig(Path directory, Path savedDirectory) throws IOException {
    Path file = directory.resolve("config");
    BasicFileAttributes attributes =
        DurableFiles.findAttributes(file, LinkOption.NOFOLLOW_LINKS).orElse(null);
    if (attributes == null || !attributes.isRegularFile() || isOwnConfig(file, attributes.size())) {
      return;
    }
    Path savedFile = savedDirectory.resolve("config-" + RandomIds.generateId().substring(0, 8));
    // Unlike another temporary name, a lock file that a crash leaves is no foreign file.
    Path lockFile = Files.writeString(directory.resolve("config.lock"), CONFIG);
    DurableFiles.createDirectories(savedDirectory);
    Files.createLink(savedFile, file);
    DurableFiles.syncDirectory(savedDirectory);
    DurableFiles.syncAndRename(lockFile, file);
    LOG.warn("Rewrote {}, and saved its unexpected content as {}", file, savedFile);
  }

  Path getDirectory() {
    return directory;
  }

  PackDirectory getPacks() {
    return packs;
  }

  boolean hasDirectory() throws IOException {
    return DurableFiles.exists(directory);
  }

  /** Returns whether the replica has been flushed at least once. */
  boolean isInitialized() {
    return manifest != null;
  }

  /** Returns the manifest on disk, or null, without modifying anything. */
  @Nullable Manifest readManifest() throws IOException {
    StateRecord record = new StateFile(directory).readRecord();
    return record == null ? null : record.getManifest();
  }

  /** Completes an interrupted commit and returns its manifest, or null if there is no replica. */
  @Nullable Manifest recoverManifest() throws IOException {
    StateRecord record = stateFile.recoverRecord();
    if (record != null) {
      manifest = record.getManifest();
      pendingUpdates = RefUpdate.readAll(record.getPendingRefUpdates().newInput());
      previousHeadTarget = record.getPreviousHeadTarget();
      pendingWritesStarted = true;
      completePendingWrites();
      refFiles.removeLockLeftovers();
    }
    return manifest;
  }

  /**
   * Removes everything of an older replica except its objects. The state file goes first, so a
   * crash leaves a directory that is not a replica.
   */
  void deleteMetadata() throws IOException {
    deleteMetadataExcept(null);
  }

  void deleteMetadataExcept(@Nullable Path retainedFile) throws IOException {
    stateFile.deleteFile();
    try (DirectoryStream<Path> children = Files.newDirectoryStream(directory)) {
      for (Path child : children) {
        if (!packs.getDirectory().startsWith(child) && !child.equals(retainedFile)) {
          DurableFiles.deleteRecursively(child);
        }
      }
    }
  }

  /** Writes a whole replica around the packs of {@code state}, and the state record last. */
  void initialize(RepositoryState state, boolean verifyRefs) throws IOException {
    initialize(state, verifyRefs, null);
  }

  /** See {@link RefFiles#createFiles} for {@code spooledRefs}. */
  void initialize(RepositoryState state, boolean verifyRefs, @Nullable Path spooledRefs)
      throws IOException {
    List<Path> paths = createFiles(state, spooledRefs);
    Collections.addAll(paths, stateFile.createEmptyFile(), DurableFiles.getParent(directory));
    Manifest newManifest = state.toManifest();
    if (verifyRefs) {
      // A read updates the inode's access time, which after the sync would cost another write.
      new RefVerifier(refFiles, newManifest).verifyRefs(state.refState().refs());
    }
    DurableFiles.sync(paths);
    Failpoints.reach("git.initialize.synced");
    stateFile.appendFirstRecord(newManifest);
    manifest = newManifest;
    stateFile.markCompleted(newManifest);
  }

  /** Like {@link #initialize}, but in no order. Returns the paths that the caller syncs. */
  List<Path> writeUnsyncedFiles(RepositoryState state, @Nullable Path spooledRefs)
      throws IOException {
    List<Path> paths = createFiles(state, spooledRefs);
    Manifest newManifest = state.toManifest();
    new RefVerifier(refFiles, newManifest).verifyRefs(state.refState().refs());
    paths.add(stateFile.createCompletedFile(newManifest));
    return paths;
  }

  /** Writes all but the packs and the state file, and returns the paths to sync. */
  private List<Path> createFiles(RepositoryState state, @Nullable Path spooledRefs)
      throws IOException {
    List<Path> paths = new ArrayList<>(refFiles.createFiles(state.refState(), spooledRefs));
    packs.markKept(state.packs());
    paths.add(Files.writeString(directory.resolve("config"), CONFIG));
    paths.addAll(Lists.transform(PackDirectory.listFiles(state.packs()), packs::getPath));
    Collections.addAll(
        paths, packs.getDirectory(), DurableFiles.getParent(packs.getDirectory()), directory);
    return paths;
  }

  /** Performs steps 1 and 2. {@code updates} are the net ref changes since the last commit. */
  void commitState(RepositoryState state, List<RefUpdate> updates) throws IOException {
    completePendingWrites();
    Manifest previous = Objects.requireNonNull(manifest);
    Manifest next = state.toManifest();
    syncNewPacks(state.packs(), previous);
    Failpoints.reach("git.commit.packsSynced");
    ByteString oldTarget = previous.getHead().getTarget();
    StateRecord record =
        StateRecord.newBuilder()
            .setManifest(next)
            .setPendingRefUpdates(RefUpdate.encodeAll(updates))
            .setPreviousHeadTarget(
                oldTarget.equals(next.getHead().getTarget()) ? ByteString.EMPTY : oldTarget)
            .build();
    stateFile.appendRecord(record);
    manifest = next;
    pendingUpdates = updates;
    previousHeadTarget = record.getPreviousHeadTarget();
    pendingWritesStarted = false;
    if (updates.isEmpty() && previousHeadTarget.isEmpty()) {
      stateFile.markCompleted(next);
    }
  }

  /** Performs step 3, if it is outstanding. It can be repeated after a failure. */
  void completePendingWrites(int refCount) throws IOException {
    if (pendingUpdates.isEmpty() && previousHeadTarget.isEmpty()) {
      return;
    }
    Failpoints.reach("git.commit.recorded");
    Manifest current = Objects.requireNonNull(manifest);
    if (pendingWritesStarted) {
      refFiles.recoverUpdates(pendingUpdates);
    } else {
      pendingWritesStarted = true;
      refFiles.writeUpdates(pendingUpdates, refCount);
    }
    if (!previousHeadTarget.isEmpty()) {
      refFiles.writeHead(
          previousHeadTarget.toString(ISO_8859_1),
          current.getHead().getTarget().toString(ISO_8859_1));
    }
    Failpoints.reach("git.commit.refsWritten");
    stateFile.markCompleted(current);
    pendingUpdates = List.of();
    previousHeadTarget = ByteString.EMPTY;
  }

  private void completePendingWrites() throws IOException {
    completePendingWrites(0);
  }

  void packLooseRefs(int refCount) throws IOException {
    completePendingWrites();
    refFiles.removeLockLeftovers();
    refFiles.packLooseRefs(refCount);
  }

  RefVerifier createRefVerifier() {
    return new RefVerifier(refFiles, Objects.requireNonNull(manifest));
  }

  /** Makes the next read of each file see the device's content. Large packs use direct I/O. */
  void reloadCachedFiles() throws IOException {
    Files.walkFileTree(
        directory,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            boolean isReadDirectly =
                attributes.size() >= PackFile.MIN_DIRECT_FILE_BYTES
                    && file.startsWith(packs.getDirectory());
            boolean isUnchecked =
                attributes.size() == 0 || file.equals(directory.resolve("config"));
            if (attributes.isRegularFile() && !isUnchecked && !isReadDirectly) {
              PageCache.reloadFile(file);
            }
            return FileVisitResult.CONTINUE;
          }

          // A merge may have deleted the file. Verification reports one that the state needs.
          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure) {
            return FileVisitResult.CONTINUE;
          }
        });
  }

  /** Verifies the state file and the refs; see {@link RefVerifier#verifyRefs}. */
  void verifyMetadata(@Nullable RefTable expectedRefs) throws IOException {
    verifyStateFile();
    createRefVerifier().verifyRefs(expectedRefs);
  }

  /** Completes the pending writes, so that the ref files can be compared with the state file. */
  void verifyStateFile() throws IOException {
    completePendingWrites();
    verifyManifest(readManifest());
  }

  /** Throws unless {@code other} is the manifest that was last recovered or committed. */
  private void verifyManifest(@Nullable Manifest other) throws CorruptCopyException {
    if (!Objects.equals(other, manifest)) {
      throw new CorruptCopyException("the state file is missing or differs from what was written");
    }
  }

  /** Like {@link #verifyManifest}, but ignores the evidence of walks, which reading may discard. */
  void verifyContentOfManifest(Manifest other) throws CorruptCopyException {
    verifyManifest(
        manifest == null
            ? other
            : other.toBuilder()
                .setConnectivityProof(manifest.getConnectivityProof())
                .clearWalkResults()
                .addAllWalkResults(manifest.getWalkResultsList())
                .build());
  }

  private void syncNewPacks(List<StoredPack> allPacks, Manifest previous) throws IOException {
    List<StoredPack> newPacks =
        allPacks.stream().filter(pack -> !previous.getPacksList().contains(pack.record())).toList();
    if (!newPacks.isEmpty()) {
      List<Path> paths =
          new ArrayList<>(Lists.transform(PackDirectory.listFiles(newPacks), packs::getPath));
      paths.add(packs.getDirectory());
      DurableFiles.sync(paths);
    }
  }
}

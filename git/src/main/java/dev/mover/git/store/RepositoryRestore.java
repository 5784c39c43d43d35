package dev.mover.git.store;

import com.google.common.collect.Lists;
import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import dev.mover.git.pack.Pack;
import dev.mover.git.pack.io.ByteSource;
import dev.mover.git.pack.verify.ConnectivityCheck;
import dev.mover.git.proto.Manifest;
import dev.mover.git.proto.PackRecord;
import dev.mover.git.proto.SnapshotHeader;
import dev.mover.git.refs.Ref;
import dev.mover.git.refs.RefFiles;
import dev.mover.git.refs.RefTable;
import dev.mover.git.refs.RefUpdate;
import dev.mover.git.refs.SpoolingRefPager;
import dev.mover.git.store.ChunkedFile.Chunk;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.background.ProcessorMeter;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.SavedReplicas;
import dev.mover.storage.spi.SnapshotSource;
import dev.mover.storage.spi.UnsyncedReplica;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Copies a {@link RepositorySnapshot} into a directory.
 *
 * <p>The first response has the manifest, the refs and the small packs. {@link PackDownload}
 * fetches the other packs. An older replica stays valid until all packs have arrived and are known
 * to be connected, by a {@link ConnectivityProof} or a walk. A reversible restore also keeps it in
 * a {@link MetadataUndo} until the new one is durable.
 */
final class RepositoryRestore {
  /** Fewer refs are received on the heap, where they take about 1 MiB with the longest names. */
  private static final int MIN_SPOOLED_REF_COUNT = 512;

  @FunctionalInterface
  private interface Step<T> {
    T runStep() throws IOException;
  }

  private final RepositoryFiles files;
  private final PackDirectory packs;
  private final SnapshotSource source;
  private final boolean isReversible;
  private final Set<String> completePackIds = new HashSet<>();

  /** The packs of the first response, which need not be read back for the connectivity check. */
  private final Map<StoredPack, Pack> inlinePacks = new HashMap<>();

  private @Nullable SpoolingRefPager refPager;
  private boolean hasReachabilityIndex;

  RepositoryRestore(RepositoryFiles files, SnapshotSource source, boolean isReversible) {
    this.files = files;
    this.packs = files.getPacks();
    this.source = source;
    this.isReversible = isReversible;
  }

  /** The caller takes ownership of the result's ref pages. */
  RepositoryState restoreReplica(boolean recheckExisting) throws IOException {
    return discardSpoolOnFailure(() -> copySnapshot(recheckExisting));
  }

  /** See {@link ResourceStore#writeReplica}. */
  UnsyncedReplica writeReplica() throws IOException {
    return discardSpoolOnFailure(
        () -> {
          RepositoryState state = fetchContent(Set.of(), /* ignoresProof= */ false);
          List<Path> paths = files.writeUnsyncedFiles(state, getSpooledRefs());
          state.refState().refs().releasePages();
          return new UnsyncedReplica(state.versionedDigest(), state.getSizeBytes(), paths);
        });
  }

  private <T> T discardSpoolOnFailure(Step<T> step) throws IOException {
    try {
      return step.runStep();
    } catch (UncheckedIOException e) {
      IOException cause = Objects.requireNonNull(e.getCause());
      discardSpool(cause);
      throw cause;
    } catch (IOException | RuntimeException e) {
      discardSpool(e);
      throw e;
    }
  }

  /** Saves the closed replica in {@code directory} if its refs differ from its state file. */
  static void saveForeignRefs(Path directory) throws IOException {
    Manifest manifest = new RepositoryFiles(directory).readManifest();
    try {
      if (manifest != null) {
        new RefVerifier(new RefFiles(directory), manifest).verifyRefs(null);
      }
    } catch (CorruptCopyException e) {
      ForeignFiles foreignFiles = ForeignFiles.list(directory);
      SavedReplicas.saveByLinks(directory, String.valueOf(e.getMessage()));
      // They would make the next move diverge.
      foreignFiles.deleteObjects();
    }
  }

  private void discardSpool(Exception failure) {
    try {
      if (refPager != null) {
        refPager.discardFile();
      }
    } catch (IOException e) {
      failure.addSuppressed(e);
    }
  }

  private RepositoryState copySnapshot(boolean recheckExisting) throws IOException {
    boolean directoryExisted = files.hasDirectory();
    Set<String> heldPackIds = packs.listPackIds();
    Set<String> verifiedPackIds = recheckExisting ? Set.of() : readVerifiedPackIds();
    completePackIds.addAll(verifiedPackIds);
    RepositoryState state = fetchContent(heldPackIds, recheckExisting);
    Path spooledRefs = getSpooledRefs();

    MetadataUndo undo =
        isReversible && files.readManifest() != null ? new MetadataUndo(files) : null;
    if (directoryExisted) {
      saveForeignRefs(files.getDirectory());
      if (undo == null) {
        files.deleteMetadataExcept(spooledRefs);
        packs.deletePacksExcept(state.packs());
      }
    }
    try {
      if (undo != null) {
        undo.saveFilesExcept(spooledRefs);
      }
      files.initialize(state, /* verifyRefs= */ true, spooledRefs);
    } catch (IOException e) {
      // After a failed fsync, the next attempt would verify cached pages that are not on disk.
      // This also discards the older replica, whose space the next attempt may need.
      files.deleteMetadata();
      packs.deletePacksExcept(selectPacks(state.packs(), verifiedPackIds::contains));
      throw e;
    }
    if (undo != null) {
      undo.discardSavedFiles();
      packs.deletePacksExcept(state.packs());
    }
    return state;
  }

  /** Returns the source's state once its packs are written, verified and connected. */
  private RepositoryState fetchContent(Set<String> heldPackIds, boolean ignoresProof)
      throws IOException {
    RepositoryState state = fetchOverview(heldPackIds);
    if (inlinePacks.size() < state.packs().size()) {
      new PackDownload(packs, source)
          .fetchPacks(selectPacks(state.packs(), id -> !completePackIds.contains(id)), heldPackIds);
      packs.verifySizes(state.packs());
    }
    Manifest older = state.repacks().getRepackVersion() > 0 ? files.readManifest() : null;
    if (older != null
        && older.getRepacks().getRepackVersion() != state.repacks().getRepackVersion()) {
      ReachabilityFile.locate(files.getDirectory()).deleteFile();
    }
    if (hasReachabilityIndex) {
      ReachabilityFile.locate(files.getDirectory()).fetchIfAbsent(source);
    }
    state = proveConnectivity(state, ignoresProof);
    Failpoints.reach("git.restore.packsReceived");
    return state;
  }

  private @Nullable Path getSpooledRefs() {
    return refPager == null ? null : refPager.getPath();
  }

  private Set<String> readVerifiedPackIds() throws IOException {
    Manifest manifest = files.readManifest();
    if (manifest == null) {
      return Set.of();
    }
    try {
      packs.verifySizes(Lists.transform(manifest.getPacksList(), packs::openPack));
    } catch (CorruptCopyException e) {
      return Set.of();
    }
    return Set.copyOf(Lists.transform(manifest.getPacksList(), PackRecord::getId));
  }

  private RepositoryState fetchOverview(Set<String> heldPackIds) throws IOException {
    ByteString request = RepositorySnapshot.encodeOverviewRequest(heldPackIds);
    try (InputStream input = new BufferedInputStream(source.fetch(request))) {
      SnapshotHeader header = SnapshotHeader.parseDelimitedFrom(input);
      if (header == null) {
        throw new EOFException("snapshot response is empty");
      }
      RepositoryState.checkFormatVersion(header.getManifest().getFormatVersion(), "the source");
      RefTable refs = readRefs(input, header.getRefCount());
      RepositoryState state = RepositoryState.fromManifest(header.getManifest(), refs, packs);
      packs.createDirectories();
      List<String> inlineIds = header.getInlinePackIdsList();
      for (StoredPack pack : selectPacks(state.packs(), inlineIds::contains)) {
        ByteSource data = receiveInlineFile(pack.getFiles().getFirst(), input);
        ByteSource index = receiveInlineFile(pack.getFiles().getLast(), input);
        inlinePacks.put(pack, Pack.withGitIndex(data, index, pack.record().getObjectCount()));
      }
      ByteStreams.exhaust(input);
      completePackIds.addAll(inlineIds);
      hasReachabilityIndex = header.getHasReachabilityIndex();
      return state;
    }
  }

  /** Writes the file, which is one chunk, and returns its content. */
  private ByteSource receiveInlineFile(ChunkedFile file, InputStream input) throws IOException {
    Chunk chunk = file.getChunks().getFirst();
    byte[] content = new byte[chunk.getSizeBytes()];
    chunk.copyParts(content, (_, length) -> ByteStreams.readFully(input, content, 0, length));
    // A FileChannel would leave a native buffer of this size in each of the restoring threads.
    try (OutputStream output = new FileOutputStream(packs.getPath(file).toFile())) {
      output.write(content);
    }
    return ByteSource.wrapArray(content);
  }

  private RefTable readRefs(InputStream input, int refCount) throws IOException {
    if (refCount >= MIN_SPOOLED_REF_COUNT) {
      refPager = new SpoolingRefPager(files.getDirectory());
    }
    RefTable.Builder refs =
        refPager == null ? new RefTable.Builder() : new RefTable.Builder(refPager);
    ProcessorMeter meter = BackgroundScheduler.PROCESS.createProcessorMeter();
    for (int index = 0; index < refCount; index++) {
      meter.awaitSliceIfDue();
      RefUpdate ref = RefUpdate.readFrom(input);
      if (ref == null) {
        throw new EOFException("snapshot response ends after " + index + " refs");
      }
      refs.addRef(new Ref(ref.name(), ref.newId()));
      // The digest is checked against the spool, which would lack such a ref.
      if (!refs.isOrdered()) {
        throw new CorruptCopyException("ref " + index + " of the snapshot is out of order or zero");
      }
    }
    return refs.build();
  }

  /** The packs match their checksums, and {@link RepositoryFiles#initialize} checks the digest. */
  private RepositoryState proveConnectivity(RepositoryState state, boolean ignoresProof)
      throws IOException {
    if (ignoresProof || !state.isProven()) {
      source.runSharedCheck(
          ConnectivityProof.hashManifest(state.toManifest()), () -> checkConnectivity(state));
      return state.withWalk(state.versionedDigest().version());
    }
    return state;
  }

  private void checkConnectivity(RepositoryState state) throws IOException {
    new ConnectivityCheck(
            Lists.transform(state.packs(), pack -> inlinePacks.getOrDefault(pack, pack.pack())),
            List.of())
        .checkRoots(state.listRoots());
    state.verifyReflog(Lists.transform(state.packs(), StoredPack::pack));
  }

  private static List<StoredPack> selectPacks(
      List<StoredPack> packs, Predicate<String> selectedId) {
    return packs.stream().filter(pack -> selectedId.test(pack.record().getId())).toList();
  }
}

package dev.mover.volume.store;

import static dev.mover.volume.VolumeGeometry.CHUNK_BYTES;

import com.google.common.base.Preconditions;
import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import dev.mover.protocol.Change;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.runtime.file.FileTree;
import dev.mover.runtime.file.FullDisk;
import dev.mover.runtime.file.PageCache;
import dev.mover.storage.spi.CopySnapshot;
import dev.mover.storage.spi.CopyStore;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.FlushException;
import dev.mover.storage.spi.PayloadFiles;
import dev.mover.storage.spi.PreparedWrite;
import dev.mover.storage.spi.ProgressListener;
import dev.mover.storage.spi.ReadFallback;
import dev.mover.storage.spi.SavedDataTarget;
import dev.mover.storage.spi.SnapshotSource;
import dev.mover.storage.spi.VersionedDigest;
import dev.mover.storage.spi.WriteBackGate;
import dev.mover.storage.spi.WriteBuffer;
import dev.mover.storage.spi.WriteDecision;
import dev.mover.volume.BlockRead;
import dev.mover.volume.VolumeGeometry;
import dev.mover.volume.file.SparseFile;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One open replica of a volume.
 *
 * <p>An applied change stays in memory until {@link WriteBack} writes it. It carries the new bytes
 * of every chunk, hash and sum that it modifies, and the new digest. After a crash, any bytes that
 * a change after the flushed version modified may be old, new or torn; redo overwrites exactly
 * those. It derives nothing from the files, so damage to any other bytes stays detectable, and
 * {@link OverwriteGuard} saves a modification of the same bytes.
 */
final class VolumeCopyStore implements CopyStore, WriteBuffer {
  private static final Logger logger = LoggerFactory.getLogger(VolumeCopyStore.class);

  private final VolumeReplica replica;
  private final VolumeFiles files;
  private final DirtyMarker dirtyMarker;
  private final OverwriteGuard guard;
  private final WriteBack writeBack;
  private final Lock flushLock = new ReentrantLock();

  /** Null until the first flush after a create or restore. */
  private volatile @Nullable VolumeState flushedState;

  /** Linux may drop the dirty pages of a failed fsync, so a later success would prove nothing. */
  private @Nullable IOException syncFailure;

  private volatile boolean sumsVerified;

  VolumeCopyStore(VolumeReplica replica, @Nullable VolumeState flushedState) throws IOException {
    this(replica, flushedState, null);
  }

  private VolumeCopyStore(
      VolumeReplica replica,
      @Nullable VolumeState flushedState,
      @Nullable DirtyMarker renamedMarker)
      throws IOException {
    this.replica = replica;
    this.flushedState = flushedState;
    files = replica.getFiles();
    try {
      dirtyMarker =
          renamedMarker == null
              ? new DirtyMarker(files.getDirectory())
              : renamedMarker.reopenAfterRename(files.getDirectory());
      guard = new OverwriteGuard(files, dirtyMarker);
    } catch (IOException e) {
      files.close();
      throw e;
    }
    writeBack =
        new WriteBack(
            files.getPendingChanges(),
            new GroupWriter(files, dirtyMarker, guard),
            WriteBackPool.PROCESS);
  }

  @Override
  public void setWriteBackGate(WriteBackGate newGate) {
    files.getPendingChanges().setWriteBackGate(newGate);
  }

  @Override
  public VersionedDigest getVersionedDigest() {
    VolumeState state = replica.getState();
    return new VersionedDigest(state.version(), state.digest());
  }

  @Override
  public long getSizeBytes() {
    return replica.getState().allocatedChunkCount() * CHUNK_BYTES;
  }

  @Override
  public long getVolumeSizeBytes() {
    return files.getGeometry().sizeBytes();
  }

  @Override
  public long getHeapBytes() {
    return files.getHeapBytes();
  }

  @Override
  public void apply(Change change, PayloadFiles payloads) throws IOException {
    long version = change.getReceipt().getVersion();
    long expectedVersion = replica.getState().version() + 1;
    Preconditions.checkArgument(
        version == expectedVersion, "change has version %s, expected %s", version, expectedVersion);
    long sizeBytes = change.getAttributes().getVolumeSizeBytes();
    if (sizeBytes > getVolumeSizeBytes()) {
      growFiles(version, new VolumeGeometry(sizeBytes));
    }
    if (change.getBody().isEmpty()) {
      replica.applyChange(version, null);
      return;
    }
    VolumeChange parsed = parseChange(change.getBody());
    writeBack.awaitMemory();
    if (needsMarker()) {
      createMarkerIfPossible();
    }
    replica.applyChange(version, parsed);
    writeBack.recordChange(parsed);
  }

  /**
   * The state file gets the new size before any change can write beyond the old one. Its size may
   * thus be that of a later version, which only adds zeros.
   */
  private void growFiles(long version, VolumeGeometry geometry) throws IOException {
    flushLock.lock();
    try {
      dirtyMarker.recordResize(version);
      files.openForWriting().resizeFiles(geometry);
      Failpoints.reach("volume.resize.filesGrown");
      VolumeState flushed = flushedState;
      if (flushed != null) {
        writeStateFile(flushed);
      }
    } catch (IOException e) {
      throw new FlushException(e);
    } finally {
      flushLock.unlock();
    }
  }

  /** Redo replaces a directory that has neither a state file nor a marker, whatever it holds. */
  private boolean needsMarker() {
    return flushedState == null && !dirtyMarker.isDurable();
  }

  private void createMarkerIfPossible() throws IOException {
    try {
      dirtyMarker.createIfAbsent();
    } catch (IOException e) {
      if (!FullDisk.isNoSpaceError(e)) {
        throw e;
      }
    }
  }

  @Override
  public void flush() throws IOException {
    flushLock.lock();
    try {
      VolumeState state = replica.getState();
      if (state.equals(flushedState)) {
        return;
      }
      writeBack.writeAll();
      writeStateFile(state);
      flushedState = state;
    } finally {
      flushLock.unlock();
    }
  }

  @Override
  public PreparedWrite prepareWrite(
      InputStream body, PayloadFiles payloads, ProgressListener listener) throws IOException {
    PreparedBatch batch = PreparedBatch.readFrom(body, files.getGeometry(), files.getHasher());
    verifySumsOnce();
    writeBack.awaitBacklog();
    return batch;
  }

  @Override
  public List<WriteDecision> decideWrites(List<PreparedWrite> writes) throws IOException {
    return decideWritesAfter(List.of(), writes);
  }

  @Override
  public List<WriteDecision> decideWritesAfter(
      List<Change> uncommittedChanges, List<PreparedWrite> writes) throws IOException {
    return replica.readLocked(
        () -> {
          ChangePlanner planner = new ChangePlanner(files, replica.getState());
          for (Change change : uncommittedChanges) {
            if (!change.getBody().isEmpty()) {
              planner.addUncommittedChange(parseChange(change.getBody()));
            }
          }
          List<WriteDecision> decisions = new ArrayList<>(writes.size());
          for (PreparedWrite write : writes) {
            decisions.add(
                new WriteDecision(planner.planChange((PreparedBatch) write), ByteString.EMPTY));
          }
          return decisions;
        });
  }

  @Override
  public void read(InputStream request, OutputStream response, ReadFallback fallback)
      throws IOException {
    verifySumsOnce();
    new ReplicaReader(replica)
        .serveReads(BlockRead.readBatch(request, files.getGeometry()), response);
  }

  @Override
  public void patchDamage(List<SnapshotSource> peers, SavedDataTarget target) throws IOException {
    new VolumePatcher(replica, writeBack, peers, new SavedImages(files.getDirectory(), target))
        .patchGroups();
  }

  @Override
  public CopySnapshot openSnapshot() throws IOException {
    return new VolumeSnapshot(replica);
  }

  /** Reads all data whatever {@code checkContent} is, because the digest covers it. */
  @Override
  public void verify(boolean checkContent) throws IOException {
    if (checkContent) {
      PageCache.reloadFile(files.getDirectory().resolve(VolumeState.FILE_NAME));
    }
    runCheck(checkContent ? ReplicaVerifier::verifyDeviceContent : ReplicaVerifier::verifyContent);
  }

  private void runCheck(ParallelTasks.Action<ReplicaVerifier> check) throws IOException {
    if (!hasWritableFiles()) {
      try {
        verifyFiles(check);
        return;
      } catch (CorruptCopyException e) {
        // A concurrent write-back looks like a modification of the chunks that it replaces.
        if (!hasWritableFiles()) {
          throw e;
        }
      }
    }
    boolean isWritten = tryWriteAll();
    verifyFiles(check);
    if (isWritten) {
      dirtyMarker.recordVerification();
    }
  }

  private void verifyFiles(ParallelTasks.Action<ReplicaVerifier> check) throws IOException {
    verifyStateFile();
    try (VolumeFiles reopened = reopenFiles()) {
      if (!hasWritableFiles()) {
        reopened.enableReplacedDataCheck();
      }
      check.run(new ReplicaVerifier(replica, reopened));
    }
  }

  /** Returns false if the disk is too full. The log then holds what a check finds in memory. */
  private boolean tryWriteAll() throws IOException {
    try {
      writeBack.writeAll();
      return true;
    } catch (IOException e) {
      if (!WriteBack.isSpaceFailure(e)) {
        throw e;
      }
      return false;
    }
  }

  @Override
  public Optional<ByteString> findUnwalkedContent() {
    return Optional.empty();
  }

  @Override
  public void verifyOverwrittenData() throws IOException {
    // Without writable files, a verification has checked what the pending changes would replace.
    if (hasWritableFiles()) {
      writeBack.writeAll();
    }
    guard.verifyNoSavedChunks();
    List<String> names = ForeignEntries.listNames(files.getDirectory());
    if (!names.isEmpty()) {
      throw new CorruptCopyException("another program has written " + names.getFirst());
    }
  }

  @Override
  public ByteString verifyOldCopy(FileTree tree, boolean isVerified) throws IOException {
    if (!isVerified) {
      runCheck(ReplicaVerifier::verifyCachedContent);
    }
    verifyOverwrittenData();
    return ByteString.EMPTY;
  }

  @Override
  public void discardOverwrittenData(long maxVersion) throws IOException {
    guard.discardSavedChunks(maxVersion);
  }

  @Override
  public void verifyBeforeRedo(List<Change> uncommittedChanges) throws IOException {
    RangeSet<Long> tornChunks =
        needsRedo() ? checkInterruptedChanges(uncommittedChanges) : ImmutableRangeSet.of();
    verifyOverwrittenData();
    if (tornChunks.isEmpty()) {
      new ReplicaVerifier(replica, files).verifyContent();
    } else {
      new ReplicaVerifier(replica, files).verifyChunksOutside(tornChunks);
    }
  }

  @Override
  public boolean needsSyncToApply() {
    return needsMarker() || WriteBackPool.PROCESS.isOverLimit();
  }

  @Override
  public boolean needsRedo() {
    return dirtyMarker.isInherited();
  }

  /**
   * Without the marker, a modification of the files can be distinguished from a torn write after a
   * crash.
   */
  @Override
  public void runMaintenance(boolean pinned) {
    deleteMarkerIfClean();
  }

  @Override
  public Optional<WriteBuffer> findWriteBuffer() {
    // A flush that follows the check of an old copy makes the sweep read it again.
    return needsRedo() || writeBack.getHeapBytes() == 0 ? Optional.empty() : Optional.of(this);
  }

  /** The result opens its files for writing only if it has to write its changes after all. */
  @Override
  public CopyStore reopenAfterRename(Path directory) throws IOException {
    VolumeFiles renamed = files.reopenReadOnly(directory);
    writeBack.stopWriting();
    files.close();
    VolumeCopyStore store =
        new VolumeCopyStore(
            new VolumeReplica(renamed, replica.getState(), ChangeTracker.DEFAULT_CAPACITY),
            flushedState,
            dirtyMarker);
    WriteBackPool.PROCESS.recordChange(store.writeBack);
    return store;
  }

  @Override
  public boolean hasWritableFiles() {
    return files.isOpenForWriting();
  }

  @Override
  public boolean keepsReadsAfterClose() {
    return false;
  }

  @Override
  public Optional<ByteString> tryReadFromMemory(long minimumVersion, ByteString request) {
    return Optional.empty();
  }

  @Override
  public long findResponseBaseVersion(long version) {
    return version;
  }

  @Override
  public ByteString hashRefs() {
    return ByteString.EMPTY;
  }

  @Override
  public void repairConfiguration(SavedDataTarget target) {}

  @Override
  public void verifyStructure() {}

  @Override
  public void verifyInFull() throws IOException {
    verify(true);
  }

  @Override
  public void reconstructFiles(List<SnapshotSource> peers, SavedDataTarget target)
      throws IOException {
    patchDamage(peers, target);
  }

  @Override
  public void close() {
    writeBack.stopWriting();
    files.getPendingChanges().discardAll();
    files.close();
    dirtyMarker.close();
    deleteMarkerIfClean();
  }

  /**
   * Returns the chunks whose stored hashes may not describe their data. A power loss can drop a
   * write intent and keep its write, but a follower's log entry was synced.
   */
  private RangeSet<Long> checkInterruptedChanges(List<Change> uncommittedChanges)
      throws IOException {
    long appliedVersion = replica.getState().version();
    RangeSet<Long> tornChunks = TreeRangeSet.create();
    Set<Long> loggedVersions = new HashSet<>();
    List<OverwriteGuard.Expectation> expectations = new ArrayList<>();
    for (Change change : uncommittedChanges) {
      long version = change.getReceipt().getVersion();
      if (version > appliedVersion && !change.getBody().isEmpty()) {
        loggedVersions.add(version);
        for (ChunkRun run : parseChange(change.getBody()).getRunsList()) {
          // A run beyond the files follows a resize that was never applied.
          if (ChunkRange.ofRun(run).end() <= files.getGeometry().getChunkCount()) {
            tornChunks.add(ChunkRange.ofRun(run).toRange());
            expectations.add(guard.createExpectation(version, run, Map.of()));
          }
        }
      }
    }
    RangeSet<Long> unknownChunks =
        dirtyMarker.findWrittenChunks(
            version -> version > appliedVersion && !loggedVersions.contains(version));
    guard.checkInterruptedRuns(expectations, unknownChunks);
    tornChunks.addAll(unknownChunks);
    return tornChunks;
  }

  private void deleteMarkerIfClean() {
    VolumeState flushed = flushedState;
    try {
      if (flushed != null) {
        dirtyMarker.deleteIfClean(flushed.version());
      }
    } catch (IOException e) {
      logger.warn("cannot delete the dirty marker in {}", files.getDirectory(), e);
    }
  }

  /** Checks the group sums against the digest. Reads and writes check hashes against the sums. */
  void verifySumsOnce() throws IOException {
    if (!sumsVerified) {
      new ReplicaVerifier(replica, files).verifySums();
      sumsVerified = true;
    }
  }

  /** Syncs the files first. The caller holds {@link #flushLock}. */
  private void writeStateFile(VolumeState state) throws IOException {
    Path directory = files.getDirectory();
    Path nextFile = directory.resolve(VolumeState.NEXT_FILE_NAME);
    try (SparseFile output = SparseFile.open(nextFile, SparseFile.Mode.CREATE)) {
      output.write(0, ByteString.copyFrom(state.toBytes(files.getGeometry())));
    }
    syncFiles(
        flushedState == null
            ? List.of(nextFile, directory, DurableFiles.getParent(directory))
            : List.of(nextFile));
    DurableFiles.rename(nextFile, directory.resolve(VolumeState.FILE_NAME));
  }

  /** A resize changes the files and their geometry under {@link #flushLock}. */
  private VolumeFiles reopenFiles() throws IOException {
    flushLock.lock();
    try {
      return files.reopenReadOnly();
    } finally {
      flushLock.unlock();
    }
  }

  private void syncFiles(List<Path> otherPaths) throws IOException {
    if (syncFailure != null) {
      throw new CorruptCopyException(
          files.getDirectory() + ": an earlier fsync failed", syncFailure);
    }
    try {
      files.syncFiles(otherPaths);
      guard.syncSavedChunks();
    } catch (IOException e) {
      syncFailure = e;
      throw e;
    }
  }

  private void verifyStateFile() throws IOException {
    flushLock.lock();
    try {
      VolumeState stored =
          VolumeState.readFile(files.getDirectory(), files.getGeometry()).orElse(null);
      if (!Objects.equals(stored, flushedState)) {
        throw new CorruptCopyException(
            "%s: the state file holds %s, expected %s"
                .formatted(files.getDirectory(), stored, flushedState));
      }
    } finally {
      flushLock.unlock();
    }
  }

  static VolumeChange parseChange(ByteString body) throws IOException {
    CodedInputStream input = body.newCodedInput();
    input.enableAliasing(true);
    VolumeChange change = VolumeChange.parseFrom(input);
    VolumeState.checkFormatVersion(change.getFormatVersion(), "the volume change");
    return change;
  }
}

package dev.mover.storage.replica;

import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableSet;
import com.google.common.io.MoreFiles;
import dev.mover.protocol.Change;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceSpec;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.replica.ReplicaFault;
import dev.mover.protocol.replica.ReplicaState;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.runtime.file.FullDisk;
import dev.mover.storage.spi.CopyStore;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.DivergedReplica;
import dev.mover.storage.spi.InsufficientSpaceException;
import dev.mover.storage.spi.ResourceStore;
import dev.mover.storage.spi.SavedDataTarget;
import dev.mover.storage.spi.SavedReplicas;
import dev.mover.storage.spi.SnapshotSource;
import dev.mover.storage.spi.VersionedDigest;
import dev.mover.storage.spi.WriteBackGate;
import dev.mover.storage.spi.WriteBuffer;
import java.io.IOException;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directory of one replica, and its store while that is open.
 *
 * <p>A caller shares the {@link ReplicaLock} to open, create or flush the store, and holds it
 * exclusively to close, verify, restore or relocate it.
 */
final class ReplicaFiles {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaFiles.class);
  private static final String NO_SPACE_REASON = "its node is out of disk space";
  private static final long MAX_SMALL_SAVED_BYTES = 1 << 20;

  /** What links, or a state file, may allocate. */
  private static final long METADATA_BYTES = 1 << 20;

  private final ReentrantLock flushLock = new ReentrantLock();
  private final ReplicaContext context;
  private final Replica replica;
  private final ReplicaStateHolder state;

  private volatile @Nullable CopyStore store;

  /** The state of the closed store, if the record had the same version when that became known. */
  private volatile @Nullable VersionedDigest closedState;

  private volatile long closedSizeBytes = -1;

  /** Held from the start of a state transfer until the next restore. */
  private volatile ImmutableSet<Change> uncommittedChanges = ImmutableSet.of();

  ReplicaFiles(ReplicaContext context, Replica replica, ReplicaStateHolder state) {
    this.context = context;
    this.replica = replica;
    this.state = state;
  }

  Path getPath() {
    return context.layout().locateReplica(replica.getId());
  }

  boolean isAtExpectedPath() {
    return getPath().equals(context.layout().getExpectedPath(replica.getRecord()));
  }

  boolean isOpen() {
    return store != null;
  }

  @Nullable CopyStore findOpenStore() {
    return store;
  }

  /** Returns the size when the store was last closed, or -1. */
  long getClosedSizeBytes() {
    return closedSizeBytes;
  }

  /** Takes the size that a checkpoint has recorded. */
  void setClosedSizeBytes(long sizeBytes) {
    closedSizeBytes = sizeBytes;
  }

  @Nullable VersionedDigest getClosedState() {
    return closedState;
  }

  void setClosedState(@Nullable VersionedDigest storeState) {
    boolean isCurrent =
        storeState != null && storeState.version() == replica.getRecord().getVersion();
    closedState = isCurrent ? storeState : null;
  }

  DivergedReplica openDiverged() {
    return getFormat().openDiverged(getPath(), replica.getRecord().getSpec());
  }

  /** {@code mayUseLastResort} applies to {@code byteCount} bytes below the level of flushes. */
  private boolean hasSpace(boolean mayUseLastResort, long byteCount) {
    DiskSpace space = context.diskSpace();
    space.expectBytes(byteCount);
    return space.hasSpace(SpacePriority.FLUSH)
        || (mayUseLastResort
            && space.hasSpace(SpacePriority.LAST_RESORT, byteCount + METADATA_BYTES));
  }

  /**
   * A change is applied in memory, apart from the links to its payloads. It can therefore be redone
   * and read on a full disk.
   */
  void checkSpaceForChange(Change change) throws ReplicaUnavailableException {
    if (change.getPayloadsCount() > 0 && !hasSpace(/* mayUseLastResort= */ true, 0)) {
      throw state.createUnavailable(NO_SPACE_REASON);
    }
  }

  /** The sweep may need the flush of an old volume before it deletes that, which frees space. */
  private boolean hasSpaceToFlush(long byteCount) {
    return hasSpace(isVolume() && replica.getRecord().hasSuccessor(), byteCount);
  }

  /** A repository is created in memory, apart from its marker. */
  private void checkSpaceForCreation() throws IOException {
    DiskSpace space = context.diskSpace();
    if (space.hasSpace(SpacePriority.FLUSH)) {
      return;
    }
    space.refresh();
    IncompleteMarkers markers = context.incompleteMarkers();
    if (isVolume()
        || !(markers.hasMarker(replica.getId()) || space.hasSpace(SpacePriority.LAST_RESORT))) {
      throw state.createUnavailable(NO_SPACE_REASON);
    }
    try {
      markers.addMarker(replica.getId());
    } catch (IOException e) {
      // A fault would outlast the shortage.
      throw FullDisk.isNoSpaceError(e) ? state.createUnavailable(NO_SPACE_REASON) : e;
    }
  }

  /** Saved data is never deleted, so only a few chunks of it may use the reserve. */
  private void checkSpaceForSavedData(long byteCount) throws InsufficientSpaceException {
    DiskSpace space = context.diskSpace();
    if (!space.hasSpace(
        byteCount <= MAX_SMALL_SAVED_BYTES ? SpacePriority.REPLICATION : SpacePriority.CONTENT,
        byteCount)) {
      throw new InsufficientSpaceException(
          "saving its unexpected data needs %d bytes above storage.reservedSpace, but %d are free"
              .formatted(byteCount, space.getFreeBytes()));
    }
  }

  /** Returns the store. Opens it if necessary, or creates it if {@link ReplicaState#mayCreate}. */
  CopyStore openOrCreateStore(long redoBaseVersion) throws ReplicaUnavailableException {
    CopyStore openStore = store;
    if (openStore != null) {
      return openStore;
    }
    try {
      openStore = openDirectory().orElse(null);
      if (openStore != null) {
        long version = openStore.getVersionedDigest().version();
        state.applyTransition(current -> current.recordFlush(version));
      } else if (state.getState().mayCreate(redoBaseVersion)) {
        checkSpaceForCreation();
        state.applyTransition(ReplicaState::recordCreation);
        context.incompleteMarkers().addMarker(replica.getId());
        ResourceSpec spec = replica.getRecord().getSpec();
        openStore = getFormat().openUnflushed(getPath(), spec).orElse(null);
        if (openStore == null) {
          DurableFiles.deleteRecursively(getPath());
          openStore = getFormat().create(getPath(), spec);
        }
      } else {
        throw state.markUnavailable(
            ReplicaFault.Kind.INCOMPLETE, "it has not been copied to this node");
      }
    } catch (IOException | RuntimeException e) {
      // An old copy is not redone from the log, so it gets no fault, and its next use opens it.
      // A plain IOException may be that of an fsync.
      throw replica.getRecord().hasSuccessor()
              && DeviceErrors.isNodeError(e)
              && Throwables.getRootCause(e).getClass() != IOException.class
          ? state.createUnavailable(e.toString())
          : state.handleFlushFailure(e);
    }
    setStore(openStore);
    return openStore;
  }

  /** See {@link ReplicaHistory#checkForkPoint}. */
  void checkForkPoint(CopyStore openStore) throws ReplicaUnavailableException {
    if (replica.getRecord().hasForkPoint()) {
      replica.getRewriter().getHistory().checkForkPoint(openStore);
    }
  }

  void flushStore(CopyStore openStore) throws ReplicaUnavailableException {
    long requiredVersion = openStore.getVersionedDigest().version();
    flushLock.lock();
    try {
      state.checkUsable();
      if (requiredVersion > replica.getFlushedVersion()) {
        forceFlush(openStore);
      }
    } finally {
      flushLock.unlock();
    }
  }

  /** Flushes whatever the fault is. The caller excludes other flushes. */
  void forceFlush(CopyStore openStore) throws ReplicaUnavailableException {
    context.diskSpace().refresh();
    if (!hasSpaceToFlush(0)) {
      throw state.createUnavailable(NO_SPACE_REASON);
    }
    long version = openStore.getVersionedDigest().version();
    try {
      Failpoints.reach("storage.flush");
      openStore.flush();
    } catch (IOException | RuntimeException e) {
      throw state.handleFlushFailure(e);
    }
    if (replica.getFlushedVersion() == ReplicaState.NO_VERSION) {
      context.incompleteMarkers().removeMarker(replica.getId());
    }
    state.applyTransition(current -> current.recordFlush(version));
  }

  /** Closes the store unless that would need a flush. */
  void closeStoreIfFlushed() {
    if (!needsFlush()) {
      closeStore();
    }
  }

  private boolean needsFlush() {
    CopyStore openStore = store;
    return openStore != null
        && state.getState().isUsable()
        && openStore.getVersionedDigest().version() > replica.getFlushedVersion();
  }

  /** Flushes the store, if it is open, the replica is usable and the disk has the space. */
  void flushIfUsable() {
    CopyStore openStore = store;
    try {
      if (openStore != null) {
        flushStore(openStore);
      }
    } catch (ReplicaUnavailableException e) {
      LOG.debug("The replica is not flushed", e);
    }
  }

  /** Closes the store, after a flush if the replica is usable. That waits for disk space. */
  void closeStore() {
    CopyStore openStore = store;
    if (openStore == null) {
      return;
    }
    while (needsFlush()) {
      context.diskSpace().awaitSpace(SpacePriority.FLUSH);
      flushIfUsable();
    }
    if (state.getState().isUsable()) {
      closedSizeBytes = openStore.getSizeBytes();
    }
    setClosedState(replica.getFault().isEmpty() ? openStore.getVersionedDigest() : null);
    store = null;
    context.openReplicas().remove(replica);
    openStore.close();
  }

  /** Called by the apply thread. */
  void addUncommittedChanges(List<Change> changes) {
    uncommittedChanges =
        ImmutableSet.<Change>builder().addAll(uncommittedChanges).addAll(changes).build();
  }

  /** See {@link ReplicaRewriter#verifyFlushedVersion}. */
  void verifyFlushedVersion() throws IOException {
    closeStore();
    try (CopyStore stored = openDirectory().orElse(null)) {
      if (stored != null) {
        stored.verifyBeforeRedo(uncommittedChanges.asList());
      }
    } catch (CorruptCopyException e) {
      state.applyTransition(current -> current.recordDivergence(String.valueOf(e.getMessage())));
    }
  }

  /** See {@link ReplicaRewriter#restore}. */
  void restore(
      LongPredicate isSufficient,
      long sourceVersion,
      long redoBaseVersion,
      @Nullable SnapshotSource source,
      ReplicaRewriter.Restore restore)
      throws IOException {
    closeStore();
    ReplicaState before = state.getState();
    if (before.isDeleted()) {
      throw state.createUnavailable("it is deleted");
    }
    long storedVersion =
        before.flushedVersion() >= 0 && !before.isCorrupt()
            ? before.flushedVersion()
            : readStoredVersion();
    switch (before.decideRestore(storedVersion, sourceVersion, redoBaseVersion, isSufficient)) {
      case KEEP -> {}
      case REPLACE -> {
        saveDirectoryIfUnopenable(source);
        saveModifiedData(source);
        try (RestoreTransaction transaction = new RestoreTransaction(context)) {
          transaction.beginInPlace(replica);
          state.applyTransition(ReplicaState::invalidateFiles);
          finishRestore(restore.run(getFormat(), getPath(), before.isCorrupt()));
          transaction.commitInPlace(replica);
        }
      }
      case REBASE -> finishRestore(rebaseFiles(sourceVersion, source, restore));
      case REFUSE ->
          throw state.createUnavailable(
              "it needs version %d, but the source has %d"
                  .formatted(Math.max(storedVersion, redoBaseVersion), sourceVersion));
    }
  }

  /** See {@link ResourceStore#rollBackRestore}. The store is closed. */
  void rollBackRestore(long minimumVersion) throws IOException {
    getFormat().rollBackRestore(getPath(), replica.getRecord().getSpec(), minimumVersion);
  }

  /**
   * Renames a directory that is corrupt as a whole, since nothing shows which of its files another
   * program wrote. The store is closed. EIO is no sign of such a write.
   */
  void saveDirectoryIfUnopenable() throws IOException {
    saveDirectoryIfUnopenable(null);
  }

  /** A restore from {@code source} then needs the space of a second replica. */
  private void saveDirectoryIfUnopenable(@Nullable SnapshotSource source) throws IOException {
    try {
      openDirectory().ifPresent(CopyStore::close);
    } catch (CorruptCopyException e) {
      if (!DeviceErrors.isDeviceError(e)) {
        if (source != null) {
          checkSpaceForSavedData(getFormat().fetchSizeBytes(source));
        }
        state.applyTransition(ReplicaState::invalidateFiles);
        SavedReplicas.saveByRename(getPath(), String.valueOf(e.getMessage()));
      }
    }
  }

  SavedDataTarget getSavedDataTarget() {
    return new SavedDataTarget(
        context.layout().getSavedDataPath(replica.getId()), this::checkSpaceForSavedData);
  }

  SavedDataTarget.SpaceCheck getUndoSpaceCheck() {
    return byteCount -> context.diskSpace().checkSpace(SpacePriority.REPLICATION, byteCount);
  }

  private void saveModifiedData(@Nullable SnapshotSource source) throws IOException {
    getFormat()
        .saveModifiedData(
            getPath(),
            replica.getRecord().getSpec(),
            state.getState().isCorrupt(),
            uncommittedChanges.asList(),
            source,
            getSavedDataTarget());
  }

  /** Returns whether the open store can be renamed and verified with its changes unflushed. */
  boolean canDeferFlush() {
    // An open volume holds file descriptors, so only an old copy stays open for this.
    return hasWriteBuffer(store)
        && (!isVolume() || (replica.getRecord().hasSuccessor() && hasUnflushedChanges()))
        && replica.getFlushedVersion() >= 0
        && replica.getFault().isEmpty();
  }

  boolean hasWritableFiles() {
    CopyStore openStore = store;
    return openStore != null
        && openStore.findWriteBuffer().map(WriteBuffer::hasWritableFiles).orElse(true);
  }

  boolean isVolume() {
    return replica.getRecord().getSpec().getKind() == ResourceKind.VOLUME;
  }

  boolean hasUnflushedChanges() {
    return isOpen() && replica.getFlushedVersion() < replica.getRecord().getVersion();
  }

  /** Renames the directory to where the record's state requires it. */
  void relocate() throws IOException {
    CopyRecord record = replica.getRecord();
    Path path = getPath();
    Path expectedPath = context.layout().getExpectedPath(record);
    boolean exists = DurableFiles.exists(path);
    WriteBuffer previous = store == null ? null : store.findWriteBuffer().orElse(null);
    if (previous == null
        || record.getState() != CopyState.QUARANTINED
        || !canDeferFlush()
        || !exists) {
      previous = null;
      flushIfUsable();
      if (needsFlush()) {
        // A wait for space would hold up the sweep's batch, whose other deletions free some.
        throw state.createUnavailable(NO_SPACE_REASON);
      }
      closeStore();
    }
    // The flush may have created the directory.
    if (!path.equals(expectedPath) && (exists || DurableFiles.exists(path))) {
      context.layout().moveReplica(path, record);
    }
    if (record.getState() == CopyState.DELETED) {
      context.incompleteMarkers().removeMarker(record.getId());
    }
    if (previous != null) {
      try {
        store = previous.reopenAfterRename(expectedPath);
      } catch (IOException | RuntimeException e) {
        throw state.handleFlushFailure(e);
      }
    }
  }

  void discardFiles(String reason) throws IOException {
    LOG.warn("Discarding {}: {}", getPath(), reason);
    state.recordFault(ReplicaFault.Kind.UNREADABLE, "its files were discarded");
    closeStore();
    state.applyTransition(ReplicaState::invalidateFiles);
    try {
      openDirectory().ifPresent(CopyStore::close);
      getFormat().saveForeignData(getPath(), replica.getRecord().getSpec());
      saveModifiedData(null);
    } catch (InsufficientSpaceException e) {
      throw e;
    } catch (IOException e) {
      SavedReplicas.saveByRename(getPath(), e.toString());
      return;
    }
    context.layout().moveToTrash(getPath());
  }

  /** The damaged files are not modified until their replacement is verified and durable. */
  private CopyStore rebaseFiles(
      long sourceVersion, @Nullable SnapshotSource source, ReplicaRewriter.Restore restore)
      throws IOException {
    try (RestoreTransaction transaction = new RestoreTransaction(context)) {
      Path basePath = transaction.stageReplica(replica);
      restore.run(getFormat(), basePath, true).close();
      addLaterWrites(basePath, sourceVersion);
      getFormat().saveForeignData(getPath(), replica.getRecord().getSpec());
      saveModifiedData(source);
      transaction.commitReplacement(replica);
    }
    return openDirectory().orElseThrow();
  }

  private void addLaterWrites(Path basePath, long sourceVersion) throws IOException {
    try {
      getFormat().rebaseReplica(getPath(), basePath, replica.getRecord().getSpec());
    } catch (CorruptCopyException e) {
      state.applyTransition(current -> current.recordFailedRebase(sourceVersion));
      LOG.warn("{} is damaged beyond version {}: {}", getPath(), sourceVersion, e.getMessage());
      throw state.createUnavailable("its writes after version " + sourceVersion + " are damaged");
    }
  }

  private void finishRestore(CopyStore restored) {
    setStore(restored);
    uncommittedChanges = ImmutableSet.of();
    long version = restored.getVersionedDigest().version();
    state.applyTransition(current -> current.recordRepair(version));
  }

  private long readStoredVersion() throws IOException {
    try (CopyStore stored = openDirectory().orElse(null)) {
      return stored == null ? ReplicaState.NO_VERSION : stored.getVersionedDigest().version();
    } catch (CorruptCopyException e) {
      return ReplicaState.NO_VERSION;
    }
  }

  /** Returns empty only if the directory holds nothing but this member's unfinished work. */
  private Optional<CopyStore> openDirectory() throws IOException {
    try {
      Failpoints.reach("storage.openReplica", replica.getId().getResourceId());
      Optional<CopyStore> opened = getFormat().open(getPath(), replica.getRecord().getSpec());
      if (opened.isPresent()) {
        context.incompleteMarkers().removeMarker(replica.getId());
      } else if (hasFiles() && !isBeingWritten()) {
        throw new CorruptCopyException("it has files, but its state file is missing or unreadable");
      }
      return opened;
    } catch (IOException e) {
      throw state.classifyReadFailure(e);
    }
  }

  private boolean hasFiles() throws IOException {
    Path path = getPath();
    return DurableFiles.isDirectory(path)
        ? !MoreFiles.listFiles(path).isEmpty()
        : DurableFiles.exists(path, LinkOption.NOFOLLOW_LINKS);
  }

  /** Releases before 0.3.0 left no marker for an interrupted bulk copy. */
  private boolean isBeingWritten() throws IOException {
    CopyRecord record = replica.getRecord();
    return (record.getState() == CopyState.STAGING && !Copies.isVerified(record))
        || context.incompleteMarkers().hasMarker(record.getId());
  }

  private static boolean hasWriteBuffer(@Nullable CopyStore openStore) {
    return openStore != null && openStore.findWriteBuffer().isPresent();
  }

  private void setStore(CopyStore openStore) {
    openStore.setWriteBackGate(
        new WriteBackGate() {
          @Override
          public void addPendingBytes(long byteCount) {
            context.diskSpace().addUnflushedUsage(byteCount, 0);
          }

          @Override
          public void admitWrite(long allocationBytes) throws InsufficientSpaceException {
            if (allocationBytes > 0 && !hasSpaceToFlush(allocationBytes)) {
              throw new InsufficientSpaceException(NO_SPACE_REASON);
            }
            context.log().flushAppliedEntries();
          }
        });
    store = openStore;
    closedState = null;
    context.openReplicas().add(replica);
  }

  private ResourceStore getFormat() {
    return context.getStore(replica.getRecord().getSpec());
  }
}

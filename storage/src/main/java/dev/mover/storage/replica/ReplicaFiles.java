package dev.mover.storage.replica;

import com.google.common.collect.ImmutableSet;
import dev.mover.protocol.Change;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.runtime.DurableFiles;
import dev.mover.runtime.Failpoints;
import dev.mover.storage.spi.BufferingCopyStore;
import dev.mover.storage.spi.CopyStore;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.DivergedReplica;
import dev.mover.storage.spi.ResourceStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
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

  private final ReentrantLock flushLock = new ReentrantLock();
  private final ReplicaContext context;
  private final Replica replica;
  private final FaultTracker faults;

  private volatile @Nullable CopyStore store;
  private volatile long flushedVersion = -1;
  private volatile long flushedVersionBeforeRestore = -1;
  private volatile long closedSizeBytes = -1;

  /** Held from the start of a state transfer until the next restore. */
  private volatile ImmutableSet<Change> uncommittedChanges = ImmutableSet.of();

  ReplicaFiles(ReplicaContext context, Replica replica, FaultTracker faults) {
    this.context = context;
    this.replica = replica;
    this.faults = faults;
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

  long getFlushedVersion() {
    return flushedVersion;
  }

  boolean wasFlushed(long version) {
    return Math.max(flushedVersion, flushedVersionBeforeRestore) >= version;
  }

  /** Returns the size when the store was last closed, or -1. */
  long getClosedSizeBytes() {
    return closedSizeBytes;
  }

  DivergedReplica openDiverged() {
    return getFormat().openDiverged(getPath(), replica.getRecord().getSpec());
  }

  /** Returns the store, which it opens if necessary, or null if there is no complete replica. */
  @Nullable CopyStore openStore() throws IOException {
    if (store == null) {
      openDirectory().ifPresent(existing -> setStore(existing, true));
    }
    return store;
  }

  /** Replaces whatever the directory holds with an empty replica. */
  CopyStore createStore() throws IOException {
    Path path = getPath();
    context.diskSpace().awaitWritable();
    DurableFiles.deleteRecursively(path);
    CopyStore created = getFormat().create(path, replica.getRecord().getSpec());
    setStore(created, false);
    return created;
  }

  void flushStore(CopyStore openStore) throws ReplicaUnavailableException {
    long requiredVersion = openStore.getVersionedDigest().version();
    flushLock.lock();
    try {
      faults.checkUsable();
      if (requiredVersion > flushedVersion) {
        context.diskSpace().refresh();
        context.diskSpace().awaitWritable();
        long version = openStore.getVersionedDigest().version();
        Failpoints.reach("storage.flush");
        openStore.flush();
        flushedVersion = version;
      }
    } catch (IOException | RuntimeException e) {
      throw faults.handleStoreFailure(e);
    } finally {
      flushLock.unlock();
    }
  }

  /** Closes the store unless that would need a flush. */
  void closeStoreIfFlushed() {
    CopyStore openStore = store;
    boolean needsFlush =
        openStore != null
            && faults.isUsable()
            && openStore.getVersionedDigest().version() > flushedVersion;
    if (!needsFlush) {
      closeStore();
    }
  }

  /** Flushes the store, if it is open and the replica is usable. */
  void flushIfUsable() {
    CopyStore openStore = store;
    try {
      if (openStore != null) {
        flushStore(openStore);
      }
    } catch (ReplicaUnavailableException e) {
      LOG.debug("Closing a replica without a flush", e);
    }
  }

  /** Closes the store, after a flush if the replica is usable. */
  void closeStore() {
    CopyStore openStore = store;
    if (openStore == null) {
      return;
    }
    flushIfUsable();
    if (faults.isUsable()) {
      closedSizeBytes = openStore.getSizeBytes();
    }
    store = null;
    context.openReplicas().remove(replica);
    openStore.close();
  }

  /** Called by the apply thread. */
  void addUncommittedChanges(List<Change> changes) {
    uncommittedChanges =
        ImmutableSet.<Change>builder().addAll(uncommittedChanges).addAll(changes).build();
  }

  /** See {@link Replica#verifyFlushedVersion}. */
  void verifyFlushedVersion() throws IOException {
    closeStore();
    try (CopyStore stored = openDirectory().orElse(null)) {
      if (stored != null) {
        stored.verifyBeforeRedo(uncommittedChanges.asList());
      }
    } catch (CorruptCopyException e) {
      faults.recordDivergence(String.valueOf(e.getMessage()));
    }
  }

  /** See {@link Replica#restore}. */
  void restore(LongPredicate isSufficient, long sourceVersion, Replica.Restore restore)
      throws IOException {
    closeStore();
    faults.checkNotDeleted();
    long heldVersion = flushedVersion >= 0 ? flushedVersion : readStoredVersion();
    ReplicaFault fault = faults.getFault();
    if (fault == null && heldVersion >= 0 && isSufficient.test(heldVersion)) {
      return;
    }
    if (sourceVersion < heldVersion) {
      throw new ReplicaUnavailableException(
          replica.getId(),
          "it has version " + heldVersion + ", but the source has " + sourceVersion);
    }
    flushedVersionBeforeRestore = Math.max(flushedVersionBeforeRestore, flushedVersion);
    flushedVersion = -1;
    boolean recheckExisting = fault != null && fault.isCorruption();
    setStore(restore.run(getFormat(), getPath(), recheckExisting), true);
    uncommittedChanges = ImmutableSet.of();
    faults.clearFault();
  }

  /** Returns whether the open store can be renamed and verified with its changes unflushed. */
  boolean canDeferFlush() {
    return store instanceof BufferingCopyStore && flushedVersion >= 0 && faults.getFault() == null;
  }

  /** Returns whether a copy that was just retired is flushed now instead of by a checkpoint. */
  boolean shouldFlushOldCopy() {
    return isOpen()
        && flushedVersion < replica.getRecord().getVersion()
        && (!canDeferFlush() || context.oldCopyFlushLimiter().tryAcquire());
  }

  /** Renames the directory to where the record's state requires it. */
  void relocate() throws IOException {
    CopyRecord record = replica.getRecord();
    Path path = getPath();
    Path expectedPath = context.layout().getExpectedPath(record);
    boolean keepsStore =
        record.getState() == CopyState.QUARANTINED && canDeferFlush() && Files.exists(path);
    if (!keepsStore) {
      closeStore();
    }
    if (!path.equals(expectedPath) && Files.exists(path)) {
      Files.move(path, expectedPath, StandardCopyOption.ATOMIC_MOVE);
    }
    if (store instanceof BufferingCopyStore previous) {
      try {
        store = previous.reopenAfterRename(expectedPath);
      } catch (IOException | RuntimeException e) {
        throw faults.handleStoreFailure(e);
      }
    }
  }

  /** See {@link Replica#discardDamagedFiles}. */
  void discardDamagedFiles() throws IOException {
    if (faults.getFault() != null
        && !replica.getRecord().hasSuccessor()
        && Files.exists(getPath())) {
      faults.recordFault(ReplicaFault.Kind.UNREADABLE, "its files were discarded");
      closeStore();
      flushedVersion = -1;
      context.layout().moveToTrash(getPath());
    }
  }

  private long readStoredVersion() throws IOException {
    try (CopyStore stored = openDirectory().orElse(null)) {
      return stored == null ? -1 : stored.getVersionedDigest().version();
    } catch (CorruptCopyException e) {
      return -1;
    }
  }

  private Optional<CopyStore> openDirectory() throws IOException {
    try {
      return getFormat().open(getPath(), replica.getRecord().getSpec());
    } catch (IOException e) {
      throw faults.classifyReadFailure(e);
    }
  }

  private void setStore(CopyStore openStore, boolean isDurable) {
    flushedVersion = isDurable ? openStore.getVersionedDigest().version() : -1;
    store = openStore;
    context.openReplicas().add(replica);
  }

  private ResourceStore getFormat() {
    return context.getStore(replica.getRecord().getSpec());
  }
}

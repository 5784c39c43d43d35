package dev.mover.storage.replica;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.protocol.Change;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.Payload;
import dev.mover.protocol.replica.ReplicaFault;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.storage.spi.CopyStore;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.FlushException;
import dev.mover.storage.spi.PayloadFiles;
import dev.mover.storage.spi.PreparedWrite;
import dev.mover.storage.spi.VersionedDigest;
import dev.mover.storage.spi.WriteDecision;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Applies the log's changes to one replica's store.
 *
 * <p>The apply thread hands over the changes of each record. They wait in a buffer until any thread
 * applies them to the store, so a slow replica does not hold up the log. A change at or below the
 * store's version is skipped, which makes redo idempotent and lets a restore run ahead of the log.
 * A store that cannot reach the record's version is INCOMPLETE until it is restored.
 *
 * <p>Thread-safe. A caller that reaches the store holds the {@link ReplicaLock}.
 */
final class ChangeApplier {
  private static final int MAX_INLINE_BYTES = 128 << 10;

  private final ReentrantLock applyLock = new ReentrantLock();
  private final ReplicaFiles files;
  private final ReplicaStateHolder state;
  private final ChangeLog log;
  private final DiskSpace diskSpace;
  private final PayloadFiles payloads;
  private final ChangeBuffer pendingChanges;
  private final ChangeBuffer journal;

  ChangeApplier(ReplicaContext context, ReplicaFiles files, ReplicaStateHolder state) {
    this.files = files;
    this.state = state;
    log = context.log();
    diskSpace = context.diskSpace();
    payloads = context.payloads();
    pendingChanges = new ChangeBuffer(MemoryBudget.PROCESS, MemoryPool.PENDING_CHANGES);
    journal = new ChangeBuffer(MemoryBudget.PROCESS, MemoryPool.MOVE_JOURNALS);
  }

  ChangeBuffer getJournal() {
    return journal;
  }

  /** Buffers {@code changes}. Must precede the publication of the record that includes them. */
  void addChanges(List<Change> changes) {
    for (Change change : changes) {
      pendingChanges.addEntry(new ChangeBuffer.Entry(change, null, null));
    }
  }

  /**
   * Returns whether {@code changes} are cheap to apply, or the buffer is too full to defer them.
   */
  boolean shouldApplyInline(List<Change> changes) {
    long byteCount = 0;
    long volumeSizeBytes = 0;
    for (Change change : changes) {
      byteCount += change.getPayloadsCount() > 0 ? MAX_INLINE_BYTES : change.getSerializedSize();
      volumeSizeBytes = Math.max(volumeSizeBytes, change.getAttributes().getVolumeSizeBytes());
    }
    CopyStore store = files.findOpenStore();
    boolean canApplyInline =
        store != null
            && !store.needsSyncToApply()
            // A volume only takes references to the chunks, or copies short runs.
            && (byteCount < MAX_INLINE_BYTES || files.isVolume())
            && !applyLock.isLocked()
            && volumeSizeBytes <= store.getVolumeSizeBytes();
    return canApplyInline || pendingChanges.isHalfFull();
  }

  /**
   * Returns the lowest version from which the changes that this member has lead to the record's
   * version. The log is read only if the changes in memory do not reach {@code sufficientVersion}.
   */
  long findRedoBaseVersion(long sufficientVersion) throws IOException {
    long pendingBaseVersion = getPendingBaseVersion();
    if (pendingBaseVersion <= sufficientVersion) {
      return pendingBaseVersion;
    }
    AtomicLong baseVersion = new AtomicLong(pendingBaseVersion);
    AtomicLong lastVersion = new AtomicLong(-1);
    log.readChanges(
        getRecord().getId(),
        change -> {
          long version = change.getReceipt().getVersion();
          if (lastVersion.getAndSet(version) != version - 1) {
            baseVersion.set(version - 1);
          }
        });
    return lastVersion.get() >= pendingBaseVersion
        ? Math.min(baseVersion.get(), pendingBaseVersion)
        : pendingBaseVersion;
  }

  void dropExcessChanges() {
    pendingChanges.dropExcess();
  }

  void dropAllChanges() {
    pendingChanges.clear();
  }

  /** See {@link Replica#decideWrites}. */
  Optional<List<WriteDecision>> decideWrites(
      long version, List<Change> precedingChanges, List<PreparedWrite> writes) throws IOException {
    applyLock.lock();
    try {
      // The handle of each prepared write keeps the store open.
      CopyStore store = catchUpStore();
      long missingCount = version - store.getVersionedDigest().version();
      int count = precedingChanges.size();
      return missingCount >= 0 && missingCount <= count
          ? Optional.of(
              store.decideWritesAfter(
                  precedingChanges.subList(count - (int) missingCount, count), writes))
          : Optional.empty();
    } finally {
      applyLock.unlock();
    }
  }

  /** Returns the open store at the version of the latest record, or a later one. */
  @CanIgnoreReturnValue
  CopyStore catchUpStore() throws ReplicaUnavailableException {
    long targetVersion = getRecord().getVersion();
    applyLock.lock();
    try {
      state.checkUsable();
      CopyStore store = files.openOrCreateStore(getPendingBaseVersion());
      files.checkForkPoint(store);
      long version = store.getVersionedDigest().version();
      do {
        Change change = pendingChanges.peekChangeAfter(version);
        if (change != null && !hasPayloads(change)) {
          pendingChanges.dropThrough(version + 1);
        } else if (change != null
            && (version < targetVersion || diskSpace.hasSpace(SpacePriority.FLUSH))) {
          version = applyChange(store, change);
          pendingChanges.dropThrough(version);
        } else if (version < targetVersion) {
          throw state.markUnavailable(
              ReplicaFault.Kind.INCOMPLETE, "it has version " + version + " of " + targetVersion);
        }
      } while (version < targetVersion);
      return store;
    } finally {
      applyLock.unlock();
    }
  }

  /**
   * See {@link ReplicaRewriter#redoFromLog}. The caller holds the {@link ReplicaLock} exclusively.
   */
  void redoChanges() throws IOException {
    if (!state.getState().mayRedo()) {
      return;
    }
    files.closeStore();
    long redoBaseVersion = findRedoBaseVersion(0);
    files.rollBackRestore(redoBaseVersion);
    if (state.getState().mayCreate(redoBaseVersion)) {
      files.saveDirectoryIfUnopenable();
    }
    CopyStore store = files.openOrCreateStore(redoBaseVersion);
    files.checkForkPoint(store);
    if (store.getVersionedDigest().version() < redoBaseVersion) {
      throw state.createUnavailable("the log has no change up to version " + redoBaseVersion);
    }
    log.readChanges(
        getRecord().getId(),
        change -> {
          if (change.getReceipt().getVersion() == store.getVersionedDigest().version() + 1) {
            applyChange(store, change);
          }
        });
    files.forceFlush(store);
    try {
      if (state.getState().isCorrupt()) {
        store.verifyInFull();
      }
      state.applyTransition(current -> current.recordRepair(current.flushedVersion()));
    } catch (CorruptCopyException e) {
      state.applyTransition(
          current -> current.recordDamageAfterRedo(String.valueOf(e.getMessage())));
      throw e;
    }
  }

  /** Returns the store's new version. */
  @CanIgnoreReturnValue
  private long applyChange(CopyStore store, Change change) throws ReplicaUnavailableException {
    VersionedDigest base = store.getVersionedDigest();
    files.checkSpaceForChange(change);
    try {
      if (!change.getBody().isEmpty()) {
        Failpoints.reach("storage.applyContent", getRecord().getId().getResourceId());
      }
      store.apply(change, payloads);
    } catch (FlushException e) {
      throw state.handleFlushFailure(e);
    } catch (IOException | RuntimeException e) {
      throw state.handleApplyFailure(e);
    }
    VersionedDigest result = store.getVersionedDigest();
    if (change.getPayloadsCount() > 0) {
      // Only a restore carries payloads to another namespace.
      journal.clear();
    } else if (getRecord().getPinEpoch() != 0) {
      journal.addEntry(new ChangeBuffer.Entry(change, base.digest(), result.digest()));
      journal.dropExcess();
    }
    return result.version();
  }

  /** While a replica is not usable, the log may be truncated past its pending changes. */
  private boolean hasPayloads(Change change) {
    for (Payload payload : change.getPayloadsList()) {
      if (Files.notExists(payloads.getPath(payload))) {
        return false;
      }
    }
    return true;
  }

  private long getPendingBaseVersion() {
    return pendingChanges.getBaseVersion(getRecord().getVersion());
  }

  private CopyRecord getRecord() {
    return state.getState().record();
  }
}

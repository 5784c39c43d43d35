package dev.mover.storage.replica;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.protocol.Change;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.storage.spi.CopyStore;
import dev.mover.storage.spi.PayloadFiles;
import dev.mover.storage.spi.PreparedWrite;
import dev.mover.storage.spi.VersionedDigest;
import dev.mover.storage.spi.WriteDecision;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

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
  private final Supplier<CopyRecord> latestRecord;
  private final ReplicaFiles files;
  private final FaultTracker faults;
  private final DiskSpace diskSpace;
  private final PayloadFiles payloads;
  private final ChangeBuffer pendingChanges;
  private final ChangeBuffer journal;

  ChangeApplier(
      ReplicaContext context,
      Supplier<CopyRecord> latestRecord,
      ReplicaFiles files,
      FaultTracker faults) {
    this.latestRecord = latestRecord;
    this.files = files;
    this.faults = faults;
    diskSpace = context.diskSpace();
    payloads = context.payloads();
    pendingChanges = new ChangeBuffer(context.pendingBudget());
    journal = new ChangeBuffer(context.journalBudget());
  }

  ChangeBuffer getJournal() {
    return journal;
  }

  /** Buffers {@code changes}. Must precede the publication of the record that includes them. */
  void addChanges(List<Change> changes) {
    for (Change change : changes) {
      pendingChanges.addEntry(new ChangeBuffer.Entry(change, null));
    }
  }

  /**
   * Returns whether {@code changes} are cheap to apply, or the buffer is too full to defer them.
   */
  boolean shouldApplyInline(List<Change> changes) {
    long byteCount = 0;
    for (Change change : changes) {
      byteCount += change.getPayloadsCount() > 0 ? MAX_INLINE_BYTES : change.getSerializedSize();
    }
    boolean canApplyInline =
        files.isOpen() && byteCount < MAX_INLINE_BYTES && !applyLock.isLocked();
    return canApplyInline || pendingChanges.isHalfFull();
  }

  boolean hasDiskSpace() {
    return diskSpace.isWritable();
  }

  long getRedoBaseVersion() {
    return pendingChanges.getBaseVersion(latestRecord.get().getVersion());
  }

  void dropExcessChanges() {
    pendingChanges.dropExcess();
  }

  void dropAllChanges() {
    pendingChanges.clear();
  }

  /** Validates {@code writes} against {@code version}. Returns empty if the store has another. */
  Optional<List<WriteDecision>> decideWrites(long version, List<PreparedWrite> writes)
      throws IOException {
    applyLock.lock();
    try {
      // The handle of each prepared write keeps the store open.
      CopyStore store = catchUpStore();
      return store.getVersionedDigest().version() == version
          ? Optional.of(store.decideWrites(writes))
          : Optional.empty();
    } finally {
      applyLock.unlock();
    }
  }

  /**
   * Throws with {@code reason} if the store lacks a change, or another thread may be applying one.
   */
  void checkCaughtUp(String reason) throws ReplicaUnavailableException {
    CopyRecord record = latestRecord.get();
    if (applyLock.tryLock()) {
      try {
        faults.checkUsable();
        if (openOrCreateStore().getVersionedDigest().version() >= record.getVersion()) {
          return;
        }
      } catch (IOException | RuntimeException e) {
        throw faults.handleStoreFailure(e);
      } finally {
        applyLock.unlock();
      }
    }
    throw new ReplicaUnavailableException(record.getId(), reason);
  }

  /** Returns the open store at the version of the latest record, or a later one. */
  @CanIgnoreReturnValue
  CopyStore catchUpStore() throws ReplicaUnavailableException {
    long targetVersion = latestRecord.get().getVersion();
    applyLock.lock();
    try {
      faults.checkUsable();
      CopyStore store = openOrCreateStore();
      long version = store.getVersionedDigest().version();
      do {
        Change change = pendingChanges.pollChangeAfter(version);
        if (change != null) {
          version = applyChange(store, change);
        } else if (version < targetVersion) {
          throw faults.markUnavailable(
              ReplicaFault.Kind.INCOMPLETE, "it has version " + version + " of " + targetVersion);
        }
      } while (version < targetVersion);
      return store;
    } catch (IOException | RuntimeException e) {
      throw faults.handleStoreFailure(e);
    } finally {
      applyLock.unlock();
    }
  }

  private long applyChange(CopyStore store, Change change) throws IOException {
    diskSpace.awaitWritable();
    store.apply(change, payloads);
    VersionedDigest state = store.getVersionedDigest();
    if (change.getPayloadsCount() > 0) {
      // Only a restore carries payloads to another namespace.
      journal.clear();
    } else if (latestRecord.get().getPinEpoch() != 0) {
      journal.addEntry(new ChangeBuffer.Entry(change, state.digest()));
      journal.dropExcess();
    }
    return state.version();
  }

  private CopyStore openOrCreateStore() throws IOException {
    CopyStore existing = files.openStore();
    if (existing != null) {
      return existing;
    }
    CopyRecord record = latestRecord.get();
    boolean hasContent =
        record.getState() != CopyState.ABSENT && record.getState() != CopyState.STAGING;
    boolean hasAllChanges =
        record.getVersion() == 0 || !pendingChanges.getEntriesAfter(0).isEmpty();
    if (!hasContent || !hasAllChanges) {
      throw faults.markUnavailable(
          ReplicaFault.Kind.INCOMPLETE, "it has not been copied to this node");
    }
    return files.createStore();
  }
}

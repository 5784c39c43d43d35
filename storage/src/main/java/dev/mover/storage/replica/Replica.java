package dev.mover.storage.replica;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.protocol.Change;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.replica.ReplicaFault;
import dev.mover.protocol.replica.ReplicaState;
import dev.mover.runtime.concurrent.WorkerThreads;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.storage.spi.CopyStore;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.DivergedReplica;
import dev.mover.storage.spi.PreparedWrite;
import dev.mover.storage.spi.VersionedDigest;
import dev.mover.storage.spi.WriteDecision;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This member's files for one copy, which follow the copy's record.
 *
 * <p>{@link ReplicaState} makes every decision; this class owns the locks and hands out the store.
 * {@link ChangeApplier} brings the files up to the record, and {@link ReplicaFiles} opens, flushes
 * and replaces them. {@link ReplicaReader} serves clients' reads, and {@link ReplicaRewriter} runs
 * restores and repairs.
 */
public final class Replica {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
  private static final Executor OLD_COPY_FLUSHES =
      WorkerThreads.createBoundedExecutor("old-copy-flush", 128);
  private static final Executor DEFERRED_APPLIES =
      WorkerThreads.createBoundedExecutor("replica-apply", 64);

  /** Shared by each {@link ReplicaHandle}, and held exclusively to close or restore the store. */
  private final ReplicaLock storeLock;

  /** Shared by each read, and held exclusively to rename the directory. Precedes the other lock. */
  private final ReplicaLock directoryLock;

  private final DiskSpace diskSpace;
  private final CoalescingTask applyTask =
      new CoalescingTask(DEFERRED_APPLIES, this::applyPendingChanges);
  private final ReplicaStateHolder state;
  private final ReplicaFiles files;
  private final ChangeApplier applier;
  private final ReplicaReader reader;
  private final ReplicaRewriter rewriter;

  private final WriteGate writeGate = new WriteGate();
  private final RequestRate requestRate = new RequestRate();
  private final VolumeStamp volumeStamp = new VolumeStamp(this);
  private volatile @Nullable CopyRecord pendingActivation;
  private volatile @Nullable ReplicaFault unrepairedFault;
  private volatile long lastUseNanos;
  private volatile long lastChangeNanos;
  private volatile long measuredHeapBytes;

  Replica(ReplicaContext context, CopyRecord record) {
    storeLock = new ReplicaLock(record.getId());
    directoryLock = new ReplicaLock(record.getId());
    diskSpace = context.diskSpace();
    state = new ReplicaStateHolder(context, this, record);
    files = new ReplicaFiles(context, this, state);
    applier = new ChangeApplier(context, files, state);
    reader = new ReplicaReader(this, files, storeLock, directoryLock);
    rewriter = new ReplicaRewriter(this, files, state, applier, storeLock);
  }

  public ReplicaReader getReader() {
    return reader;
  }

  public ReplicaRewriter getRewriter() {
    return rewriter;
  }

  public ReplicaState getState() {
    return state.getState();
  }

  /** Returns the latest record. A handle acquired afterwards sees its version or a later one. */
  public CopyRecord getRecord() {
    return getState().record();
  }

  /**
   * Returns the record that the next write is validated against: the latest, or the result of an
   * Activate that this leader has proposed. The Write guard rejects the write unless it follows
   * that Activate in the log.
   */
  public CopyRecord getWriteBaseRecord() {
    CopyRecord activated = pendingActivation;
    CopyRecord latest = getRecord();
    return activated != null && latest.getState() == CopyState.STAGING ? activated : latest;
  }

  /** Sets the record that a proposed Activate produces, or null once the proposal has ended. */
  public void setPendingActivation(@Nullable CopyRecord activated) {
    pendingActivation = activated;
    state.wakeWaiters();
  }

  public WriteGate getWriteGate() {
    return writeGate;
  }

  public RequestRate getRequestRate() {
    return requestRate;
  }

  public VolumeStamp getVolumeStamp() {
    return volumeStamp;
  }

  public CopyId getId() {
    return getRecord().getId();
  }

  public Path getPath() {
    return files.getPath();
  }

  public DivergedReplica openDivergedFiles() {
    return files.openDiverged();
  }

  public Optional<ReplicaFault> getFault() {
    return Optional.ofNullable(getState().fault());
  }

  /** Returns whether the replica has a fault that a repair should remove. */
  public boolean needsRepair() {
    return getState().needsRepair(hasDirectory());
  }

  /** Returns whether the replica needs a repair, and none has failed for its current fault. */
  public boolean isRepairPending() {
    return needsRepair() && !Objects.equals(getState().fault(), unrepairedFault);
  }

  /** Follows a repair that has tried every source for the current fault. */
  public void recordFailedRepair() {
    unrepairedFault = getState().fault();
  }

  /** Returns true if the file system cannot tell. */
  public boolean hasDirectory() {
    return !Files.notExists(getPath(), LinkOption.NOFOLLOW_LINKS);
  }

  /** Returns the recent changes of a pinned copy, each with the digest after it. */
  public ChangeBuffer getJournal() {
    return applier.getJournal();
  }

  /** Returns the record once it satisfies {@code condition}, or as it is after {@code timeout}. */
  public CopyRecord awaitRecord(Predicate<CopyRecord> condition, Duration timeout)
      throws InterruptedException {
    return state.awaitRecord(condition, timeout);
  }

  /**
   * Opens the store and applies every change up to the current record. Throws instead of waiting
   * for disk space.
   */
  public ReplicaHandle acquireHandle() throws ReplicaUnavailableException {
    storeLock.acquireShared();
    try {
      recordUse();
      return new ReplicaHandle(applier.catchUpStore(), storeLock::releaseShared);
    } catch (ReplicaUnavailableException e) {
      storeLock.releaseShared();
      throw e;
    }
  }

  /**
   * Validates {@code writes} against {@code version}, the version of the last of {@code
   * precedingChanges} if there are any. Returns empty unless those lead the store to it.
   */
  public Optional<List<WriteDecision>> decideWrites(
      long version, List<Change> precedingChanges, List<PreparedWrite> writes) throws IOException {
    return applier.decideWrites(version, precedingChanges, writes);
  }

  /** Makes every change up to the current record durable. Waits for disk space if necessary. */
  public void flush() throws ReplicaUnavailableException {
    while (true) {
      try {
        flushWithoutWaiting();
        return;
      } catch (ReplicaUnavailableException e) {
        if (!getState().isUsable() || diskSpace.hasSpace(SpacePriority.FLUSH)) {
          throw e;
        }
        // No lock is held here, so the deletions that free the space can proceed.
        diskSpace.awaitSpace(SpacePriority.FLUSH);
      }
    }
  }

  /** Like {@link #flush}, but throws if the disk is too full. */
  public void flushWithoutWaiting() throws ReplicaUnavailableException {
    try (ReplicaHandle handle = acquireHandle()) {
      files.flushStore(handle.getStore());
    }
  }

  /** Returns whether {@link #getSizeBytes} need not open the store. */
  public boolean hasKnownSize() {
    return findKnownSizeBytes().isPresent();
  }

  /** Returns the approximate size, unless that needs the disk. */
  public OptionalLong findKnownSizeBytes() {
    CopyStore store = files.findOpenStore();
    long sizeBytes = store != null ? store.getSizeBytes() : files.getClosedSizeBytes();
    return sizeBytes >= 0 || getRecord().getVersion() == 0
        ? OptionalLong.of(Math.max(sizeBytes, 0))
        : OptionalLong.empty();
  }

  /** Takes the size that a checkpoint has recorded. */
  public void setKnownSizeBytes(long sizeBytes) {
    files.setClosedSizeBytes(sizeBytes);
  }

  /** Returns the version of the latest record and its digest, unless that needs the disk. */
  public Optional<VersionedDigest> findKnownDigest() {
    CopyStore store = files.findOpenStore();
    return Optional.ofNullable(store != null ? store.getVersionedDigest() : files.getClosedState())
        .filter(known -> known.version() == getRecord().getVersion() && getFault().isEmpty());
  }

  /** Takes the digest that a checkpoint has recorded, or null if it has none. */
  public void setKnownDigest(@Nullable VersionedDigest digest) {
    files.setClosedState(digest);
  }

  /** Returns the digest at the record's version or a later one. Opens the store if necessary. */
  public VersionedDigest readDigest() throws ReplicaUnavailableException {
    Optional<VersionedDigest> known = files.isOpen() ? Optional.empty() : findKnownDigest();
    if (known.isPresent()) {
      return known.get();
    }
    try (ReplicaHandle handle = acquireHandle()) {
      return handle.getStore().getVersionedDigest();
    }
  }

  /** Returns the approximate size, or 0 if it is unknown. */
  public long getSizeBytes() {
    OptionalLong closedSizeBytes = files.isOpen() ? OptionalLong.empty() : findKnownSizeBytes();
    if (closedSizeBytes.isPresent()) {
      return closedSizeBytes.getAsLong();
    }
    try (ReplicaHandle handle = acquireHandle()) {
      return handle.getStore().getSizeBytes();
    } catch (ReplicaUnavailableException e) {
      return 0;
    }
  }

  /** Records that a read or a check found corrupt data, so that the replica is repaired. */
  public void reportDamage(CorruptCopyException cause) {
    state.recordFault(ReplicaFault.Kind.DAMAGED, String.valueOf(cause.getMessage()));
  }

  /** Records that a restore could not read or overwrite the files. */
  public void reportUnusableFiles(IOException cause) {
    state.recordFault(ReplicaFault.Kind.UNREADABLE, cause.toString());
  }

  /**
   * Records corruption or EIO as damage, and then returns a {@link CorruptCopyException}. Returns
   * any other {@code failure} as it is.
   */
  @CanIgnoreReturnValue
  public IOException reportReadFailure(IOException failure) {
    IOException classified = state.classifyReadFailure(failure);
    if (classified instanceof CorruptCopyException damage) {
      reportDamage(damage);
    }
    return classified;
  }

  /** Like {@link #reportReadFailure}, for a failure that another node's restore has led to. */
  @CanIgnoreReturnValue
  public IOException reportTransferFailure(IOException failure) {
    IOException classified = state.classifyReadFailure(failure);
    if (classified instanceof CorruptCopyException) {
      state.recordTransferDamage(String.valueOf(classified.getMessage()));
    }
    return classified;
  }

  /** See {@link ReplicaState#confirmBeforeSeal}. */
  public void confirmBeforeSeal(ReplicaFault observed) {
    state.applyTransition(current -> current.confirmBeforeSeal(observed));
  }

  /** See {@link ReplicaState#abandonRepair}. */
  public void abandonRepair() {
    state.applyTransition(ReplicaState::abandonRepair);
  }

  /** Takes the next record and the changes that led to it. Called by the apply thread. */
  void advance(CopyRecord nextRecord, List<Change> changes) {
    applier.addChanges(changes);
    boolean hasNewVersion = nextRecord.getVersion() != getRecord().getVersion();
    boolean finishesFork = Copies.isUnfinishedFork(getRecord()) && Copies.isCurrent(nextRecord);
    state.advanceRecord(nextRecord, changes);
    if (finishesFork) {
      // This finds a replica that is absent, or has another version.
      applyTask.requestRun();
    }
    writeGate.acceptRecord(nextRecord);
    if (nextRecord.getPinEpoch() == 0) {
      applier.getJournal().clear();
    }
    if (isUnflushedOldCopy() && !files.canDeferFlush()) {
      OLD_COPY_FLUSHES.execute(this::flushOldCopy);
    }
    boolean lacksVerifiedVersion =
        hasNewVersion
            && Copies.isVerified(nextRecord)
            && getFlushedVersion() < nextRecord.getVersion();
    if (changes.isEmpty() && !lacksVerifiedVersion) {
      return;
    }
    lastChangeNanos = System.nanoTime();
    volumeStamp.recordChanges(changes);
    if (applier.shouldApplyInline(changes)) {
      applyPendingChanges();
      applier.dropExcessChanges();
    } else {
      applyTask.requestRun();
    }
  }

  /** Returns false if applied changes are known to leave the heap without a flush. */
  public boolean mayBufferChanges() {
    CopyStore store = files.findOpenStore();
    return !files.isVolume() && (store == null || store.findWriteBuffer().isPresent());
  }

  /** Returns whether the files can be verified as an old copy without a flush. */
  public boolean canDeferFlush() {
    return files.canDeferFlush();
  }

  /** Returns the version that is known to be durable in the files, or -1. */
  public long getFlushedVersion() {
    return getState().flushedVersion();
  }

  /** See {@link CopyStore#hasReplacedFiles}. Returns false if the store is closed. */
  public boolean hasReplacedFiles() {
    CopyStore store = files.findOpenStore();
    return store != null && store.hasReplacedFiles();
  }

  /** Returns the heap of the open store, or 0. */
  void measureHeap() {
    CopyStore store = files.findOpenStore();
    measuredHeapBytes = store == null ? 0 : store.getHeapBytes();
  }

  long getMeasuredHeapBytes() {
    return measuredHeapBytes;
  }

  void recordUse() {
    lastUseNanos = System.nanoTime();
  }

  long getLastUseNanos() {
    return lastUseNanos;
  }

  long getLastChangeNanos() {
    return lastChangeNanos;
  }

  /**
   * Flushes the store while it still serves requests, and then closes it unless it was used after
   * {@code idleSinceNanos}, an earlier result of {@link #getLastUseNanos}.
   */
  void closeIfIdle(long idleSinceNanos) {
    if (lastUseNanos != idleSinceNanos || !storeLock.tryAcquireShared()) {
      return;
    }
    try {
      files.flushIfUsable();
    } finally {
      storeLock.releaseShared();
    }
    if (lastUseNanos == idleSinceNanos) {
      directoryLock.tryRunExclusively(
          () -> storeLock.tryRunExclusively(files::closeStoreIfFlushed));
    }
  }

  /** Runs {@code action} while there is no read and no handle. */
  void runExclusively(ReplicaLock.Action action) throws IOException {
    String timeoutReason = "a reader holds it";
    directoryLock.runExclusively(
        timeoutReason, () -> storeLock.runExclusively(timeoutReason, action));
  }

  boolean hasWritableFiles() {
    return files.hasWritableFiles();
  }

  /** Requires {@link #runExclusively}. */
  void closeWritableFiles() {
    if (files.hasWritableFiles()) {
      files.closeStore();
    }
  }

  /** Renames the directory to where the record's state requires it, once no reader holds it. */
  void relocate() throws IOException {
    if (files.isAtExpectedPath()) {
      return;
    }
    runExclusively(this::relocateFiles);
  }

  private void relocateFiles() throws IOException {
    files.relocate();
    if (getState().isDeleted()) {
      applier.dropAllChanges();
      state.applyTransition(current -> ReplicaState.create(current.record()));
    }
  }

  /** Does nothing during a restore, which applies the pending changes when it ends. */
  public void applyPendingChanges() {
    if (storeLock.tryAcquireShared()) {
      try {
        recordUse();
        applier.catchUpStore();
      } catch (ReplicaUnavailableException e) {
        LOG.trace("Changes stay pending", e);
      } finally {
        storeLock.releaseShared();
      }
    }
  }

  boolean hasUnflushedChanges() {
    return files.hasUnflushedChanges();
  }

  /** Returns whether a move has pinned the copy or replaced it. */
  public boolean isMovingOut() {
    CopyRecord record = getRecord();
    return record.getPinEpoch() != 0 || record.hasSuccessor();
  }

  /** In a drain, the sweep or a checkpoint reaches most old copies before this does. */
  boolean isUnflushedOldCopy() {
    return getRecord().getState() == CopyState.RETIRED && files.hasUnflushedChanges();
  }

  /**
   * Until an old copy is flushed, its files lack its last writes, and in a store that does not
   * buffer them, redo would overwrite a modification of those writes.
   */
  void flushOldCopy() {
    try {
      Failpoints.reach("storage.optionalFlush");
      flush();
    } catch (IOException e) {
      LOG.debug("The flush is left to the next inspection", e);
    }
  }
}

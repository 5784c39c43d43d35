package dev.mover.storage.replica;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.mover.protocol.Change;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.namespace.Copies;
import dev.mover.runtime.Failpoints;
import dev.mover.runtime.WorkerThreads;
import dev.mover.storage.spi.BufferingCopyStore;
import dev.mover.storage.spi.CopyStore;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.DivergedReplica;
import dev.mover.storage.spi.PreparedWrite;
import dev.mover.storage.spi.ResourceStore;
import dev.mover.storage.spi.WriteDecision;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This member's files for one copy, which follow the copy's record.
 *
 * <p>This class holds the record and the {@link ReplicaLock} of the files. {@link ChangeApplier}
 * brings them up to the record, {@link ReplicaFiles} opens, flushes and replaces them, and {@link
 * FaultTracker} classifies their failures.
 */
public final class Replica {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
  private static final Executor OLD_COPY_FLUSHES =
      WorkerThreads.createBoundedExecutor("old-copy-flush", 128);
  private static final Executor DEFERRED_APPLIES =
      WorkerThreads.createBoundedExecutor("replica-apply", 64);

  /** Brings a closed replica's directory up to date. */
  @FunctionalInterface
  public interface Restore {
    CopyStore run(ResourceStore format, Path directory, boolean recheckExisting) throws IOException;
  }

  private final ReplicaLock lock;
  private final CoalescingTask applyTask =
      new CoalescingTask(DEFERRED_APPLIES, this::applyPendingChanges);
  private final FaultTracker faults;
  private final ReplicaFiles files;
  private final ChangeApplier applier;

  private final WriteGate writeGate = new WriteGate();
  private volatile CopyRecord record;
  private volatile @Nullable CopyRecord pendingActivation;
  private volatile long lastUseNanos;
  private volatile long lastChangeNanos;

  Replica(ReplicaContext context, CopyRecord record) {
    this.record = record;
    lock = new ReplicaLock(record.getId());
    faults = new FaultTracker(context, this);
    files = new ReplicaFiles(context, this, faults);
    applier = new ChangeApplier(context, this::getRecord, files, faults);
  }

  /** Returns the latest record. A handle acquired afterwards sees its version or a later one. */
  public CopyRecord getRecord() {
    return record;
  }

  /**
   * Returns the record that the next write is validated against: the latest, or the result of an
   * Activate that this leader has proposed. The Write guard rejects the write unless it follows
   * that Activate in the log.
   */
  public CopyRecord getWriteBaseRecord() {
    CopyRecord activated = pendingActivation;
    CopyRecord latest = record;
    return activated != null && latest.getState() == CopyState.STAGING ? activated : latest;
  }

  /** Sets the record that a proposed Activate produces, or null once the proposal has ended. */
  public synchronized void setPendingActivation(@Nullable CopyRecord activated) {
    pendingActivation = activated;
    notifyAll();
  }

  public WriteGate getWriteGate() {
    return writeGate;
  }

  public CopyId getId() {
    return record.getId();
  }

  public Path getPath() {
    return files.getPath();
  }

  public DivergedReplica openDivergedFiles() {
    return files.openDiverged();
  }

  public Optional<ReplicaFault> getFault() {
    return Optional.ofNullable(faults.getFault());
  }

  /** Returns the recent changes of a pinned copy, each with the digest after it. */
  public ChangeBuffer getJournal() {
    return applier.getJournal();
  }

  /** Returns the record once it satisfies {@code condition}, or as it is after {@code timeout}. */
  public synchronized CopyRecord awaitRecord(Predicate<CopyRecord> condition, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.test(record) && deadlineNanos - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
    }
    return record;
  }

  /** Throws if {@link #acquireHandle} would wait for disk space, which a client must not do. */
  public void checkSpaceForCatchUp() throws ReplicaUnavailableException {
    if (!applier.hasDiskSpace()) {
      lock.acquireShared();
      try {
        applier.checkCaughtUp("its node is out of disk space");
      } finally {
        lock.releaseShared();
      }
    }
  }

  /** Opens the store and applies every change up to the current record. */
  public ReplicaHandle acquireHandle() throws ReplicaUnavailableException {
    lock.acquireShared();
    try {
      lastUseNanos = System.nanoTime();
      return new ReplicaHandle(applier.catchUpStore(), lock::releaseShared);
    } catch (ReplicaUnavailableException e) {
      lock.releaseShared();
      throw e;
    }
  }

  /**
   * Serves a read without blocking, if the store is open, has no fault and has reached {@code
   * version}.
   */
  public Optional<ByteString> tryReadFromMemory(long version, ByteString request) {
    if (lock.hasQueuedThreads() || !lock.tryAcquireShared()) {
      return Optional.empty();
    }
    try {
      lastUseNanos = System.nanoTime();
      CopyStore store = files.findOpenStore();
      return store != null && faults.getFault() == null
          ? store.tryReadFromMemory(version, request)
          : Optional.empty();
    } finally {
      lock.releaseShared();
    }
  }

  /** Validates {@code writes} against {@code version}. Returns empty if the store has another. */
  public Optional<List<WriteDecision>> decideWrites(long version, List<PreparedWrite> writes)
      throws IOException {
    return applier.decideWrites(version, writes);
  }

  /** Makes every change up to the current record durable. */
  public void flush() throws ReplicaUnavailableException {
    try (ReplicaHandle handle = acquireHandle()) {
      files.flushStore(handle.getStore());
    }
  }

  /** Returns the approximate size, or 0 if it is unknown. */
  public long getSizeBytes() {
    long closedSizeBytes = files.getClosedSizeBytes();
    if (!files.isOpen() && (closedSizeBytes >= 0 || record.getVersion() == 0)) {
      return Math.max(closedSizeBytes, 0);
    }
    try (ReplicaHandle handle = acquireHandle()) {
      return handle.getStore().getSizeBytes();
    } catch (ReplicaUnavailableException e) {
      return 0;
    }
  }

  /** Records that a read or a check found corrupt data, so that the replica is repaired. */
  public void reportDamage(CorruptCopyException cause) {
    faults.recordFault(ReplicaFault.Kind.DAMAGED, String.valueOf(cause.getMessage()));
  }

  /**
   * Records corruption or EIO as damage, and then returns a {@link CorruptCopyException}. Returns
   * any other {@code failure} as it is.
   */
  @CanIgnoreReturnValue
  public IOException reportReadFailure(IOException failure) {
    IOException classified = faults.classifyReadFailure(failure);
    if (classified instanceof CorruptCopyException damage) {
      reportDamage(damage);
    }
    return classified;
  }

  /** Names changes that a crash may have interrupted, for {@link #verifyFlushedVersion}. */
  public void addUncommittedChanges(List<Change> changes) {
    files.addUncommittedChanges(changes);
  }

  /**
   * Verifies a lagging replica of an old copy at its own flushed version, and records a fault if
   * the files differ. What a crash left ahead of that version cannot be checked.
   */
  public void verifyFlushedVersion() throws IOException {
    lock.runExclusively("it is in use", files::verifyFlushedVersion);
  }

  /**
   * Replaces the store with the result of {@code restore} and clears the fault, unless the replica
   * has no fault and its version passes {@code isSufficient}. It never lowers the replica's
   * version, on which a Verify may rest. Both are checked here because another restore may have run
   * since the caller decided.
   *
   * @param sourceVersion the lowest version that {@code restore} can produce
   */
  public void restore(LongPredicate isSufficient, long sourceVersion, Restore restore)
      throws IOException {
    lock.runExclusively(
        "it is in use",
        () -> {
          files.restore(isSufficient, sourceVersion, restore);
          lastUseNanos = System.nanoTime();
        });
    applyPendingChanges();
  }

  /**
   * Deletes the files of a faulty, unsealed replica, so that the next restore reads none of them.
   */
  public void discardDamagedFiles() throws IOException {
    lock.runExclusively("it is in use", files::discardDamagedFiles);
  }

  /** Takes the next record and the changes that led to it. Called by the apply thread. */
  void advance(CopyRecord nextRecord, List<Change> changes) {
    applier.addChanges(changes);
    boolean hasNewVersion = nextRecord.getVersion() != record.getVersion();
    synchronized (this) {
      record = nextRecord;
      notifyAll();
    }
    writeGate.acceptRecord(nextRecord);
    if (nextRecord.getPinEpoch() == 0) {
      applier.getJournal().clear();
    }
    if (nextRecord.getState() == CopyState.RETIRED && files.shouldFlushOldCopy()) {
      OLD_COPY_FLUSHES.execute(this::flushOldCopy);
    }
    if (changes.isEmpty() && !(hasNewVersion && Copies.isVerified(nextRecord))) {
      return;
    }
    lastChangeNanos = System.nanoTime();
    if (applier.shouldApplyInline(changes)) {
      applyPendingChanges();
      applier.dropExcessChanges();
    } else {
      applyTask.requestRun();
    }
  }

  /** Returns the lowest version from which the unapplied changes lead to the record's version. */
  public long getRedoBaseVersion() {
    return applier.getRedoBaseVersion();
  }

  /** Returns false if applied changes are known to leave the heap without a flush. */
  public boolean mayBufferChanges() {
    CopyStore store = files.findOpenStore();
    return store == null || store instanceof BufferingCopyStore;
  }

  /** Returns whether the files can be verified as an old copy without a flush. */
  public boolean canDeferFlush() {
    return files.canDeferFlush();
  }

  /** Returns the version that is known to be durable in the files, or -1. */
  public long getFlushedVersion() {
    return files.getFlushedVersion();
  }

  /**
   * Returns whether the changes up to {@code version} have been flushed. Stays true during a
   * restore, which does not use the log, so a long restore does not stop its truncation.
   */
  public boolean wasFlushed(long version) {
    return files.wasFlushed(version);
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
    if (lastUseNanos != idleSinceNanos || !lock.tryAcquireShared()) {
      return;
    }
    try {
      files.flushIfUsable();
    } finally {
      lock.releaseShared();
    }
    if (lastUseNanos == idleSinceNanos) {
      lock.tryRunExclusively(files::closeStoreIfFlushed);
    }
  }

  void runExclusively(ReplicaLock.Action action) throws IOException {
    lock.runExclusively("a reader holds it", action);
  }

  /** Renames the directory to where the record's state requires it, once no reader holds it. */
  void relocate() throws IOException {
    if (files.isAtExpectedPath()) {
      return;
    }
    lock.runExclusively(
        "a reader holds it",
        () -> {
          files.relocate();
          if (record.getState() == CopyState.DELETED) {
            applier.dropAllChanges();
            faults.clearFault();
          }
        });
  }

  /**
   * Does nothing during a restore, which applies the pending changes when it ends, or on a full
   * disk, so that the apply thread never waits for space.
   */
  public void applyPendingChanges() {
    if (applier.hasDiskSpace() && lock.tryAcquireShared()) {
      try {
        lastUseNanos = System.nanoTime();
        applier.catchUpStore();
      } catch (ReplicaUnavailableException e) {
        LOG.trace("Changes stay pending", e);
      } finally {
        lock.releaseShared();
      }
    }
  }

  /**
   * Until an old copy is flushed, its files lack its last writes, and in a store that does not
   * buffer them, redo would overwrite a modification of those writes.
   */
  private void flushOldCopy() {
    try {
      Failpoints.reach("storage.optionalFlush");
      flush();
    } catch (IOException e) {
      LOG.debug("The flush is left to the next inspection", e);
    }
  }
}

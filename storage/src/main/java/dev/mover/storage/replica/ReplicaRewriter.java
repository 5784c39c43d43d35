package dev.mover.storage.replica;

import dev.mover.protocol.Change;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.ReplicaReport;
import dev.mover.protocol.replica.ReplicaState;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.storage.spi.CopyStore;
import dev.mover.storage.spi.ResourceStore;
import dev.mover.storage.spi.SavedDataTarget;
import dev.mover.storage.spi.SnapshotSource;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Restores and repairs the files of one {@link Replica}, and checks an old copy's files before they
 * are rewritten. Thread-safe.
 */
public final class ReplicaRewriter {
  /** Brings a closed replica's directory up to date. */
  @FunctionalInterface
  public interface Restore {
    CopyStore run(ResourceStore format, Path directory, boolean recheckExisting) throws IOException;
  }

  /** Rewrites damaged data of an open store. */
  @FunctionalInterface
  public interface Patch {
    void run(CopyStore store) throws IOException;
  }

  private final Replica replica;
  private final ReplicaFiles files;
  private final ReplicaStateHolder state;
  private final ChangeApplier applier;
  private final ReplicaLock storeLock;
  private final Set<Runnable> preemptions = ConcurrentHashMap.newKeySet();
  private volatile long compactVersion;
  private volatile @Nullable ReplicaHistory history;

  ReplicaRewriter(
      Replica replica,
      ReplicaFiles files,
      ReplicaStateHolder state,
      ChangeApplier applier,
      ReplicaLock storeLock) {
    this.replica = replica;
    this.files = files;
    this.state = state;
    this.applier = applier;
    this.storeLock = storeLock;
  }

  /** Precedes every use of the replica. */
  void loadHistory(RestoreMarkers markers) {
    history = new ReplicaHistory(markers, replica, state);
    getHistory().recordFaultIfInvalid();
  }

  public ReplicaHistory getHistory() {
    return Objects.requireNonNull(history);
  }

  /**
   * Returns a handle that may be held for hours. A rewrite runs {@code requestClose}, which must
   * not block, instead of failing until then.
   */
  public ReplicaHandle acquirePreemptibleHandle(Runnable requestClose)
      throws ReplicaUnavailableException {
    ReplicaHandle handle = replica.acquireHandle();
    preemptions.add(requestClose);
    return new ReplicaHandle(
        handle.getStore(),
        () -> {
          preemptions.remove(requestClose);
          handle.close();
        });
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
    runExclusively(files::verifyFlushedVersion);
  }

  /**
   * Runs {@code restore} and clears the fault, if {@link ReplicaState#decideRestore} allows it.
   * That is decided under the lock, because another restore may have run since the caller's
   * decision.
   *
   * @param sourceVersion the lowest version that {@code restore} can produce
   * @param source what {@code restore} copies from. Local data that equals it is not saved
   */
  public void restore(
      LongPredicate isSufficient,
      long sourceVersion,
      @Nullable SnapshotSource source,
      Restore restore)
      throws IOException {
    runExclusively(
        () -> {
          long redoBaseVersion = applier.findRedoBaseVersion(sourceVersion);
          boolean isInvalid = getHistory().isInvalid();
          if (isInvalid && sourceVersion < redoBaseVersion) {
            throw state.createUnavailable(ReplicaHistory.INVALID_REASON);
          }
          // The version of lost writes must not prevent their replacement.
          files.restore(
              isSufficient,
              isInvalid ? Long.MAX_VALUE : sourceVersion,
              redoBaseVersion,
              source,
              restore);
          getHistory().recordFaultIfInvalid();
          replica.recordUse();
        });
    getHistory().removeMarkerIfReached();
    replica.applyPendingChanges();
  }

  /** Locks a STAGING replica without files for a {@link RestoreTransaction}. */
  void lockAbsentReplica() throws ReplicaUnavailableException {
    if (!storeLock.tryAcquireExclusive()) {
      throw state.createUnavailable("it is in use");
    }
    ReplicaState current = state.getState();
    if (current.record().getState() != CopyState.STAGING
        || current.fault() != null
        || files.isOpen()
        || replica.hasDirectory()) {
      unlockReplica();
      throw state.createUnavailable("it has files or a fault, or is not STAGING");
    }
  }

  /** Follows the rename of durable files to the path of the locked replica. */
  void recordNewFiles(long version, long sizeBytes) {
    files.setClosedSizeBytes(sizeBytes);
    compactVersion = version;
    state.applyTransition(current -> current.recordRepair(version));
  }

  /** Returns the version at which this process wrote the files from a whole snapshot, or 0. */
  long getCompactVersion() {
    return compactVersion;
  }

  /** Verify and later entries could not reach the files while the replica was locked. */
  void unlockReplica() {
    storeLock.releaseExclusive();
    CopyRecord record = replica.getRecord();
    if (ReplicaState.needsData(record, /* hasDirectory= */ false)
        && replica.getFlushedVersion() < record.getVersion()) {
      replica.applyPendingChanges();
    }
  }

  public SavedDataTarget getSavedDataTarget() {
    return files.getSavedDataTarget();
  }

  /** Unlike saved data, what a reversible restore keeps is temporary and may use the reserve. */
  public SavedDataTarget.SpaceCheck getUndoSpaceCheck() {
    return files.getUndoSpaceCheck();
  }

  /** Runs {@code patch} while the store serves requests, and clears the damage if none remains. */
  public void patchStore(Patch patch) throws IOException {
    Failpoints.reach("storage.beforePatch");
    try (ReplicaHandle handle = replica.acquireHandle()) {
      patch.run(handle.getStore());
      files.flushStore(handle.getStore());
      Failpoints.reach("storage.verifyReplica");
      handle.getStore().verifyInFull();
      state.applyTransition(ReplicaState::recordPatch);
    }
  }

  /** Reopens the files and applies the log again, if {@link ReplicaState#mayRedo}. */
  public void redoFromLog() throws IOException {
    runExclusively(
        () -> {
          if (!getHistory().isInvalid()) {
            applier.redoChanges();
            getHistory().recordFaultIfInvalid();
          }
        });
    replica.applyPendingChanges();
  }

  /**
   * Deletes the files, so that the next restore uses none of them, if {@link
   * ReplicaState#mayDiscardFiles}.
   */
  public void discardFiles(ReplicaReport source) throws IOException {
    runExclusively(
        () -> {
          long redoBaseVersion = applier.findRedoBaseVersion(source.getVersion());
          if (replica.hasDirectory()
              && replica.getState().mayDiscardFiles(source, redoBaseVersion)) {
            files.discardFiles("node " + source.getNodeId() + " has an intact replica");
          }
        });
  }

  private void runExclusively(ReplicaLock.Action action) throws IOException {
    preemptions.forEach(Runnable::run);
    storeLock.runExclusively("it is in use", () -> state.runRewrite(action));
  }
}

package dev.mover.storage.replica;

import com.google.common.base.Throwables;
import dev.mover.protocol.Change;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.replica.ReplicaFault;
import dev.mover.protocol.replica.ReplicaState;
import dev.mover.runtime.failure.Fatal;
import dev.mover.runtime.file.FullDisk;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.InsufficientSpaceException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serializes the transitions of one {@link ReplicaState}, and converts exceptions to transitions.
 * Thread-safe; reading the state takes no lock.
 */
final class ReplicaStateHolder {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaStateHolder.class);

  private final ReplicaContext context;
  private final Replica replica;
  private final FlushReservation flushReservation;
  private volatile ReplicaState state;

  ReplicaStateHolder(ReplicaContext context, Replica replica, CopyRecord record) {
    this.context = context;
    this.replica = replica;
    flushReservation = new FlushReservation(context.diskSpace());
    state = ReplicaState.create(record);
  }

  ReplicaState getState() {
    return state;
  }

  synchronized void applyTransition(UnaryOperator<ReplicaState> transition) {
    ReplicaFault previous = state.fault();
    state = transition.apply(state);
    flushReservation.updateReservation(state);
    notifyAll();
    ReplicaFault fault = state.fault();
    if (fault == null && previous != null) {
      context.faultyReplicas().remove(replica);
    } else if (fault != null && !fault.equals(previous)) {
      context.faultyReplicas().add(replica);
      if (fault.isCorruption() && (previous == null || previous.kind() != fault.kind())) {
        LOG.warn("Replica {} is {}: {}", getPath(), fault.kind(), fault.detail());
      }
    }
  }

  /** Takes the next record and the {@code changes} that led to it. */
  synchronized void advanceRecord(CopyRecord record, List<Change> changes) {
    applyTransition(current -> current.withRecord(record));
    flushReservation.addChanges(state, changes);
  }

  /** Lists the replica as rewritten while {@code rewrite} runs. The caller holds the store lock. */
  void runRewrite(ReplicaLock.Action rewrite) throws IOException {
    context.rewrittenReplicas().add(replica);
    try {
      rewrite.run();
    } finally {
      context.rewrittenReplicas().remove(replica);
    }
  }

  /** Makes the callers of {@link #awaitRecord} test their conditions again. */
  synchronized void wakeWaiters() {
    notifyAll();
  }

  CopyRecord awaitRecord(Predicate<CopyRecord> condition, Duration timeout)
      throws InterruptedException {
    if (!condition.test(state.record())) {
      context.log().requestCommits();
    }
    return awaitCondition(condition, timeout);
  }

  private synchronized CopyRecord awaitCondition(Predicate<CopyRecord> condition, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.test(state.record()) && deadlineNanos - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
    }
    return state.record();
  }

  /** Throws unless {@link ReplicaState#isUsable}. */
  void checkUsable() throws ReplicaUnavailableException {
    ReplicaState current = state;
    if (!current.isUsable()) {
      ReplicaFault fault = current.fault();
      throw createUnavailable(
          fault == null || current.isDeleted() ? "it is deleted" : fault.detail());
    }
  }

  void recordFault(ReplicaFault.Kind kind, String detail) {
    applyTransition(current -> current.recordFault(kind, detail, /* trustsRecord= */ false));
  }

  /**
   * A move's transfer precedes its Seal, which may follow before this member can ask the leader. If
   * the transfer was a later one, the repair saves what it overwrites.
   */
  void recordTransferDamage(String detail) {
    boolean isMemberReady = context.memberReadiness().getAsBoolean();
    applyTransition(
        current -> current.recordFault(ReplicaFault.Kind.DAMAGED, detail, isMemberReady));
  }

  /** Records the fault and returns the exception for the caller to throw. */
  ReplicaUnavailableException markUnavailable(ReplicaFault.Kind kind, String detail) {
    recordFault(kind, detail);
    return createUnavailable(detail);
  }

  /**
   * Confines the failure to this replica. It may be the same on every member, and in every redo.
   */
  ReplicaUnavailableException handleApplyFailure(Exception failure) {
    if (failure instanceof ReplicaUnavailableException unavailable) {
      return unavailable;
    }
    if (failure instanceof InsufficientSpaceException) {
      // The store is intact.
      return createUnavailable(String.valueOf(failure.getMessage()));
    }
    if (DeviceErrors.isNodeError(failure)) {
      // Corruption would make an old copy DIVERGED.
      LOG.warn("Cannot update the replica at {}: {}", getPath(), failure.toString());
      return markUnavailable(ReplicaFault.Kind.INCOMPLETE, failure.toString());
    }
    if (failure instanceof RuntimeException && state.isUsable()) {
      LOG.error("Cannot update the replica at {}", getPath(), failure);
    }
    return markUnavailable(
        ReplicaFault.Kind.UNREADABLE,
        failure instanceof CorruptCopyException
            ? String.valueOf(failure.getMessage())
            : failure.toString());
  }

  /**
   * Like {@link #handleApplyFailure}, but halts if an fsync may have failed, which Java reports as
   * a plain {@link IOException}. The page cache then no longer says what is on disk. A repository's
   * failed fsync has halted the node already, so its EIO comes from another call. So does ENOSPC
   * for any replica: it is no corruption, and the log is redone once there is space.
   */
  ReplicaUnavailableException handleFlushFailure(Exception failure) {
    if (FullDisk.isNoSpaceError(Throwables.getRootCause(failure))) {
      LOG.warn("Cannot flush the replica at {}: {}", getPath(), failure.getMessage());
      return markUnavailable(ReplicaFault.Kind.INCOMPLETE, "its node ran out of disk space");
    }
    boolean isRepositoryDeviceError =
        state.record().getSpec().getKind() == ResourceKind.REPOSITORY
            && DeviceErrors.isDeviceError(failure);
    if (!(failure instanceof CorruptCopyException)
        && !isRepositoryDeviceError
        && Throwables.getRootCause(failure).getClass() == IOException.class) {
      throw Fatal.halt("cannot update the replica at " + getPath(), failure);
    }
    return handleApplyFailure(failure);
  }

  /** Converts EIO to corruption. An old copy that cannot be read is not known to be unmodified. */
  IOException classifyReadFailure(IOException failure) {
    return DeviceErrors.isDeviceError(failure)
        ? new CorruptCopyException("a read failed: " + failure.getMessage(), failure)
        : failure;
  }

  ReplicaUnavailableException createUnavailable(String reason) {
    return new ReplicaUnavailableException(state.record().getId(), reason);
  }

  private Path getPath() {
    return context.layout().locateReplica(state.record().getId());
  }
}

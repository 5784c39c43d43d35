package dev.mover.storage.replica;

import dev.mover.protocol.CopyState;
import dev.mover.runtime.Fatal;
import dev.mover.storage.spi.CorruptCopyException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The most severe fault of one replica since its last restore. Thread-safe. */
final class FaultTracker {
  private static final Logger LOG = LoggerFactory.getLogger(FaultTracker.class);

  private final ReplicaContext context;
  private final Replica replica;
  private volatile @Nullable ReplicaFault fault;

  FaultTracker(ReplicaContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
  }

  @Nullable ReplicaFault getFault() {
    return fault;
  }

  /** Returns whether the store may apply and flush changes. */
  boolean isUsable() {
    ReplicaFault current = fault;
    return replica.getRecord().getState() != CopyState.DELETED
        && (current == null || current.kind() == ReplicaFault.Kind.DAMAGED);
  }

  /** Throws unless {@link #isUsable}. */
  void checkUsable() throws ReplicaUnavailableException {
    checkNotDeleted();
    ReplicaFault current = fault;
    if (current != null && !isUsable()) {
      throw new ReplicaUnavailableException(replica.getId(), current.detail());
    }
  }

  void checkNotDeleted() throws ReplicaUnavailableException {
    if (replica.getRecord().getState() == CopyState.DELETED) {
      throw new ReplicaUnavailableException(replica.getId(), "it is deleted");
    }
  }

  /**
   * Halts unless the failure is confined to this replica. After a failed write or fsync the page
   * cache no longer says what is on disk, so only a redo from the log is safe.
   */
  ReplicaUnavailableException handleStoreFailure(Exception failure) {
    if (failure instanceof ReplicaUnavailableException unavailable) {
      return unavailable;
    }
    if (failure instanceof CorruptCopyException || failure instanceof NoSuchFileException) {
      return markUnavailable(ReplicaFault.Kind.UNREADABLE, String.valueOf(failure.getMessage()));
    }
    throw Fatal.halt("cannot update the replica at " + replica.getPath(), failure);
  }

  /** Converts EIO to corruption, except in an old copy, where that would count as divergence. */
  IOException classifyReadFailure(IOException failure) {
    return DeviceErrors.isDeviceError(failure) && !replica.getRecord().hasSuccessor()
        ? new CorruptCopyException("a read failed: " + failure.getMessage(), failure)
        : failure;
  }

  /** Records the fault and returns the exception for the caller to throw. */
  ReplicaUnavailableException markUnavailable(ReplicaFault.Kind kind, String detail) {
    recordFault(kind, detail);
    return new ReplicaUnavailableException(replica.getId(), detail);
  }

  void recordFault(ReplicaFault.Kind kind, String detail) {
    updateFault(
        kind,
        detail,
        context.memberReadiness().getAsBoolean() && !replica.getRecord().hasSuccessor());
  }

  /** Records corruption in a sealed copy, whose Seal this member may not have applied yet. */
  void recordDivergence(String detail) {
    updateFault(ReplicaFault.Kind.UNREADABLE, detail, false);
  }

  private synchronized void updateFault(
      ReplicaFault.Kind kind, String detail, boolean isBeforeSeal) {
    ReplicaFault previous = fault;
    if (previous != null && kind.compareTo(previous.kind()) <= 0) {
      return;
    }
    fault =
        previous == null
            ? new ReplicaFault(kind, detail, isBeforeSeal)
            : new ReplicaFault(
                ReplicaFault.Kind.UNREADABLE,
                detail,
                previous.isCorruption() ? previous.foundBeforeSeal() : isBeforeSeal);
    context.faultyReplicas().add(replica);
    if (kind != ReplicaFault.Kind.INCOMPLETE) {
      LOG.warn("Replica {} is {}: {}", replica.getPath(), kind, detail);
    }
  }

  synchronized void clearFault() {
    fault = null;
    context.faultyReplicas().remove(replica);
  }
}

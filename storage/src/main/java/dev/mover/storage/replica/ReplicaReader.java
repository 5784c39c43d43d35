package dev.mover.storage.replica;

import com.google.protobuf.ByteString;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.replica.ReplicaState;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.storage.spi.CopyStore;
import dev.mover.storage.spi.ReadFallback;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Optional;

/** Serves clients' reads of one {@link Replica}. Thread-safe. */
public final class ReplicaReader {
  private final Replica replica;
  private final ReplicaFiles files;
  private final ReplicaLock storeLock;
  private final ReplicaLock directoryLock;

  ReplicaReader(
      Replica replica, ReplicaFiles files, ReplicaLock storeLock, ReplicaLock directoryLock) {
    this.replica = replica;
    this.files = files;
    this.storeLock = storeLock;
    this.directoryLock = directoryLock;
  }

  /**
   * Serves a client's read, and records any damage that it meets. The read holds off the deletion
   * of the replica, but not its repair.
   */
  public void serveRead(InputStream request, OutputStream response, ReadFallback fallback)
      throws IOException {
    directoryLock.acquireShared();
    try (ReplicaRead read = new ReplicaRead(replica, files, storeLock)) {
      try {
        Failpoints.reach("storage.read");
      } catch (IOException e) {
        throw replica.reportReadFailure(e);
      }
      read.serveRequest(request, response, fallback);
    } finally {
      directoryLock.releaseShared();
    }
  }

  /** Returns whether a current copy has derived data to store, such as that of a read. */
  boolean needsMaintenance() {
    CopyStore store = files.findOpenStore();
    return store != null
        && store.needsMaintenance()
        && Copies.isCurrent(replica.getRecord())
        && replica.getFault().isEmpty();
  }

  /** See {@link CopyStore#findResponseBaseVersion}. */
  public long findResponseBaseVersion(long version) {
    CopyStore store = files.findOpenStore();
    return store == null || !isKnownToBeUsable() ? version : store.findResponseBaseVersion(version);
  }

  /**
   * Serves a read without blocking, if the store is open, has no fault and has reached {@code
   * version}.
   */
  public Optional<ByteString> tryReadFromMemory(long version, ByteString request) {
    if (storeLock.hasQueuedThreads() || !storeLock.tryAcquireShared()) {
      return Optional.empty();
    }
    try {
      replica.recordUse();
      CopyStore store = files.findOpenStore();
      return store != null && isKnownToBeUsable()
          ? store.tryReadFromMemory(version, request)
          : Optional.empty();
    } finally {
      storeLock.releaseShared();
    }
  }

  private boolean isKnownToBeUsable() {
    ReplicaState state = replica.getState();
    return state.fault() == null
        && !(state.record().hasForkPoint() && replica.getRewriter().getHistory().isUnconfirmed());
  }
}

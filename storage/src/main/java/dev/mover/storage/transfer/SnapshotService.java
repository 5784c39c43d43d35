package dev.mover.storage.transfer;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.replica.ReplicaFault;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.RpcExchange;
import dev.mover.rpc.RpcServer;
import dev.mover.runtime.Failpoints;
import dev.mover.storage.peer.FetchSnapshotRequest;
import dev.mover.storage.peer.InlineFetch;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.peer.OpenSnapshotRequest;
import dev.mover.storage.peer.OpenSnapshotResponse;
import dev.mover.storage.peer.PeerMethods;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaHandle;
import dev.mover.storage.replica.ReplicaSet;
import dev.mover.storage.replica.ReplicaUnavailableException;
import dev.mover.storage.spi.CopySnapshot;
import dev.mover.storage.spi.CorruptCopyException;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.StampedLock;

/** The source side of restores: snapshot sessions, which expire unless their client renews them. */
public final class SnapshotService {
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(2);
  private static final long SESSION_TIMEOUT_NANOS = Duration.ofSeconds(15).toNanos();

  private static final int MAX_INLINE_BYTES = 448 << 10;

  private final NamespaceGroup group;
  private final ReplicaSet replicas;
  private final Map<String, Session> sessions = new ConcurrentHashMap<>();

  /** Fetches hold the read lock; closing takes the write lock and never releases it. */
  private record Session(
      Replica replica,
      ReplicaHandle handle,
      long version,
      CopySnapshot snapshot,
      StampedLock lock,
      AtomicLong renewedNanos) {}

  public SnapshotService(NamespaceGroup group, ReplicaSet replicas) {
    this.group = group;
    this.replicas = replicas;
  }

  public void registerMethods(RpcServer server) {
    server.register(PeerMethods.OPEN_SNAPSHOT, this::handleOpen);
    server.registerStreaming(PeerMethods.FETCH_SNAPSHOT, this::serveFetch);
    server.register(
        PeerMethods.CLOSE_SNAPSHOT,
        request -> {
          closeSession(request.getSessionId());
          replicas.findReplica(request.getSuspectCopy()).ifPresent(Scrubber::verifyReplica);
          return Empty.getDefaultInstance();
        });
  }

  public void closeExpiredSessions() {
    sessions.forEach(
        (id, session) -> {
          if (System.nanoTime() - session.renewedNanos().get() > SESSION_TIMEOUT_NANOS) {
            Thread.startVirtualThread(() -> closeSession(id));
          }
        });
  }

  private OpenSnapshotResponse handleOpen(OpenSnapshotRequest request)
      throws IOException, InterruptedException {
    OpenSnapshotResponse.Builder response =
        OpenSnapshotResponse.newBuilder().setStatus(openSession(request));
    if (response.getStatus() == OpenSnapshotResponse.Status.OPEN) {
      Session session = getSession(request.getSessionId());
      response.setVersion(session.version()).setRecord(session.replica().getRecord());
      Optional<ByteString> soleRequest =
          request.getAcceptsInline()
                  && session.handle().getStore().getSizeBytes() <= MAX_INLINE_BYTES
              ? session.snapshot().findSoleRequest()
              : Optional.empty();
      if (soleRequest.isPresent()) {
        response.setInline(serveInline(request.getSessionId(), soleRequest.get()));
      }
    }
    return response.build();
  }

  private InlineFetch serveInline(String sessionId, ByteString request) throws IOException {
    try {
      ByteString.Output output = ByteString.newOutput();
      serveRequest(sessionId, request, output);
      return InlineFetch.newBuilder()
          .setRequest(request)
          .setResponse(output.toByteString())
          .build();
    } finally {
      closeSession(sessionId);
    }
  }

  /**
   * A member that is not ready also serves, since all that it has applied is committed. A restarted
   * leader becomes ready only after a follower has copied its state.
   */
  private OpenSnapshotResponse.Status openSession(OpenSnapshotRequest request)
      throws IOException, InterruptedException {
    if (request.getRenewal()) {
      getSession(request.getSessionId()).renewedNanos().set(System.nanoTime());
      return OpenSnapshotResponse.Status.OPEN;
    }
    boolean isReady = group.isReady();
    Replica replica = replicas.findReplica(request.getCopy()).orElse(null);
    if (replica == null || replica.getRecord().getState() == CopyState.DELETED) {
      return OpenSnapshotResponse.Status.NO_REPLICA;
    }
    long minimumVersion = request.getMinimumVersion();
    if (replica
            .awaitRecord(
                record -> record.getVersion() >= minimumVersion,
                isReady ? CATCH_UP_TIMEOUT : Duration.ZERO)
            .getVersion()
        < minimumVersion) {
      throw new RpcException(
          RpcException.Status.UNAVAILABLE, "the replica has not reached version " + minimumVersion);
    }
    try {
      if ((replica.getFault().isEmpty() || request.getAcceptsDamage())
          && (isReady || !needsRedo(replica))) {
        sessions.put(request.getSessionId(), createSession(replica));
        return OpenSnapshotResponse.Status.OPEN;
      }
    } catch (CorruptCopyException e) {
      replica.reportDamage(e);
    } catch (ReplicaUnavailableException e) {
      throw new RpcException(RpcException.Status.UNAVAILABLE, String.valueOf(e.getMessage()), e);
    }
    return replica.getFault().filter(ReplicaFault::isCorruption).isPresent()
        ? OpenSnapshotResponse.Status.DAMAGED
        : OpenSnapshotResponse.Status.NO_REPLICA;
  }

  private static boolean needsRedo(Replica replica) throws ReplicaUnavailableException {
    try (ReplicaHandle handle = replica.acquireHandle()) {
      return handle.getStore().needsRedo();
    }
  }

  private static Session createSession(Replica replica) throws IOException {
    ReplicaHandle handle = replica.acquireHandle();
    try {
      return new Session(
          replica,
          handle,
          handle.getStore().getVersionedDigest().version(),
          handle.getStore().openSnapshot(),
          new StampedLock(),
          new AtomicLong(System.nanoTime()));
    } catch (IOException | RuntimeException e) {
      handle.close();
      throw e;
    }
  }

  private void serveFetch(FetchSnapshotRequest request, RpcExchange<Empty> exchange)
      throws IOException {
    exchange.respond(Empty.getDefaultInstance());
    serveRequest(request.getSessionId(), request.getRequest(), exchange.getResponseBody());
  }

  private void serveRequest(String sessionId, ByteString request, OutputStream response)
      throws IOException {
    Failpoints.reach("storage.serveSnapshot");
    Session session = getSession(sessionId);
    long stamp = session.lock().tryReadLock();
    if (stamp == 0) {
      throw createExpiredException();
    }
    try {
      session.snapshot().serve(request, response);
    } catch (IOException e) {
      if (session.replica().reportReadFailure(e) instanceof CorruptCopyException damage) {
        throw new RpcException(RpcException.Status.CORRUPT, String.valueOf(damage.getMessage()), e);
      }
      throw e;

    } finally {
      session.lock().unlockRead(stamp);
    }
  }

  private void closeSession(String sessionId) {
    Session session = sessions.remove(sessionId);
    if (session != null) {
      session.lock().asWriteLock().lock();
      session.snapshot().close();
      session.handle().close();
    }
  }

  private Session getSession(String sessionId) throws RpcException {
    return Optional.ofNullable(sessions.get(sessionId))
        .orElseThrow(SnapshotService::createExpiredException);
  }

  private static RpcException createExpiredException() {
    return new RpcException(RpcException.Status.UNAVAILABLE, "the snapshot session expired");
  }
}

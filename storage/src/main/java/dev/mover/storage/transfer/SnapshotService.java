package dev.mover.storage.transfer;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.Striped;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.Digest;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.SentPieces;
import dev.mover.protocol.replica.ReplicaFault;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.bulk.BulkBody;
import dev.mover.rpc.bulk.BulkExchange;
import dev.mover.rpc.server.HandlerPool;
import dev.mover.rpc.server.RpcExchange;
import dev.mover.rpc.server.RpcServer;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.background.PieceWork;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.runtime.time.Deadline;
import dev.mover.storage.peer.FetchSnapshotRequest;
import dev.mover.storage.peer.InlineFetch;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.peer.OpenSnapshotRequest;
import dev.mover.storage.peer.OpenSnapshotResponse;
import dev.mover.storage.peer.PeerMethods;
import dev.mover.storage.peer.PieceHeader;
import dev.mover.storage.peer.ReadSnapshotsRequest;
import dev.mover.storage.peer.WholeSnapshot;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaHandle;
import dev.mover.storage.replica.ReplicaSet;
import dev.mover.storage.replica.ReplicaUnavailableException;
import dev.mover.storage.spi.CopySnapshot;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.InvalidRequestException;
import dev.mover.storage.spi.VersionedDigest;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;

/**
 * The source side of restores. The receivers of one transfer share a session, which expires unless
 * it is used or renewed.
 */
public final class SnapshotService {
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(2);
  private static final long SESSION_TIMEOUT_NANOS = Duration.ofSeconds(15).toNanos();

  /** Other answers, which are mostly short, overtake the pieces that have waited less than this. */
  private static final long PIECE_DELAY_NANOS = Duration.ofSeconds(2).toNanos();

  /** A piece that takes longer has waited for the disk, the uplink or a processor. */
  private static final long MAX_PROMPT_PIECE_NANOS = Duration.ofMillis(50).toNanos();

  /** With a longer retention, a move's pages are evicted before its old copy is checked. */
  private static final Duration MAX_CACHED_RETENTION = Duration.ofMinutes(1);

  private static final int PIECE_ADMISSION_BYTES = 16 << 10;

  /** A longer first answer is streamed to each receiver. */
  private static final int MAX_INLINE_ANSWER_BYTES = 2 << 20;

  /** The multiplexed calls wait only for the disk and the uplink. */
  private static final HandlerPool.Limits OPEN_LIMITS = new HandlerPool.Limits(128, 1, 32_768);

  private final AtomicLong localSessionCount = new AtomicLong();
  private final NamespaceGroup group;
  private final ReplicaSet replicas;
  private final DelayProbes probes;
  private final boolean isRetentionShort;
  private final Map<String, Session> sessions = new ConcurrentHashMap<>();
  private final AtomicLong promptPieceCount = new AtomicLong();
  private final AtomicLong delayedPieceCount = new AtomicLong();
  private final Striped<Lock> openLocks = Striped.lazyWeakLock(4096);

  /** The coordinator of a drain repeats them four times a second. */
  private final Cache<String, Boolean> criticalResourceIds =
      CacheBuilder.newBuilder().expireAfterWrite(Duration.ofSeconds(1)).build();

  /** A late request must not open a session that nobody would close. */
  private final Cache<String, Boolean> closedSessionIds =
      CacheBuilder.newBuilder().expireAfterWrite(Duration.ofMinutes(1)).build();

  /**
   * Fetches hold the read lock; closing takes the write lock and never releases it.
   *
   * @param handle null if the snapshot reads a modified old copy without its store
   */
  private record Session(
      Replica replica,
      @Nullable ReplicaHandle handle,
      long version,
      CopySnapshot snapshot,
      StampedLock lock,
      AtomicLong renewedNanos) {}

  public SnapshotService(
      NamespaceGroup group, ReplicaSet replicas, DelayProbes probes, Duration oldCopyRetention) {
    isRetentionShort = oldCopyRetention.compareTo(MAX_CACHED_RETENTION) <= 0;
    this.probes = probes;
    this.group = group;
    this.replicas = replicas;
  }

  public void registerMethods(RpcServer server) {
    HandlerPool pool = new HandlerPool(OPEN_LIMITS);
    server.registerPooled(
        PeerMethods.OPEN_SNAPSHOT, _ -> pool, OpenSnapshotRequest::getSessionId, this::handleOpen);
    server.registerStreaming(PeerMethods.FETCH_SNAPSHOT, this::serveFetch);
    server.registerStreaming(PeerMethods.READ_SNAPSHOTS, this::serveWholeSnapshots);
    server.registerBulk(PeerMethods.FETCH_SNAPSHOT, this::servePiece);
    server.register(
        StorageMethods.COUNT_SENT_PIECES,
        request -> {
          request.getCriticalResourceIdsList().forEach(id -> criticalResourceIds.put(id, true));
          return SentPieces.newBuilder()
              .setPromptCount(promptPieceCount.get())
              .setDelayedCount(delayedPieceCount.get())
              .build();
        });
    server.register(
        PeerMethods.CLOSE_SNAPSHOT,
        request -> {
          closedSessionIds.put(request.getSessionId(), true);
          closeSession(request.getSessionId());
          replicas.findReplica(request.getSuspectCopy()).ifPresent(Scrubber::verifySuspectReplica);
          return Empty.getDefaultInstance();
        });
  }

  public void closeExpiredSessions() {
    sessions.forEach(
        (id, session) -> {
          if (System.nanoTime() - session.renewedNanos().get() > SESSION_TIMEOUT_NANOS
              && !session.lock().isReadLocked()) {
            Thread.startVirtualThread(() -> closeSession(id));
          }
        });
  }

  private OpenSnapshotResponse handleOpen(OpenSnapshotRequest request)
      throws IOException, InterruptedException {
    OpenSnapshotResponse.Builder response =
        OpenSnapshotResponse.newBuilder()
            .setStatus(openSession(request))
            .setFeatureLevel(FeatureLevel.CURRENT)
            .setGroupFeatureLevel(group.getStatus().featureLevel());
    if (response.getStatus() == OpenSnapshotResponse.Status.OPEN) {
      Session session = getSession(request.getSessionId());
      response.setVersion(session.version()).setRecord(session.replica().getRecord());
      Optional<CopySnapshot.FirstRequest> firstRequest =
          request.getAcceptsInline() && session.handle() != null
              ? session.snapshot().findFirstRequest()
              : Optional.empty();
      if (firstRequest.isPresent()) {
        serveInline(request.getSessionId(), firstRequest.get()).ifPresent(response::setInline);
      }
    }
    return response.build();
  }

  private void serveWholeSnapshots(ReadSnapshotsRequest request, RpcExchange<Empty> exchange)
      throws IOException, InterruptedException {
    probes.recordReceiver(request.getReceiverAddress());
    exchange.respond(Empty.getDefaultInstance());
    BatchReads.readAll(
        request.getCopiesList(),
        copy ->
            readWholeSnapshot(copy.getId(), copy.getMinimumVersion())
                .map(
                    content ->
                        WholeSnapshot.newBuilder().setCopy(copy.getId()).setContent(content)),
        snapshot -> snapshot.build().writeDelimitedTo(exchange.getResponseBody()));
  }

  /** Returns all that a restore to an absent directory fetches, unless that is too much. */
  private Optional<InlineFetch> readWholeSnapshot(CopyId copy, long minimumVersion)
      throws IOException, InterruptedException {
    String sessionId = "local-" + localSessionCount.incrementAndGet();
    try {
      OpenSnapshotResponse response =
          handleOpen(
              OpenSnapshotRequest.newBuilder()
                  .setSessionId(sessionId)
                  .setCopy(copy)
                  .setMinimumVersion(minimumVersion)
                  .setAcceptsInline(true)
                  .build());
      return Optional.of(response.getInline()).filter(InlineFetch::getIsComplete);
    } finally {
      closeSession(sessionId);
    }
  }

  /** Closes the session unless the restore needs it afterwards. */
  private Optional<InlineFetch> serveInline(String sessionId, CopySnapshot.FirstRequest first)
      throws IOException {
    boolean needsSession = false;
    try {
      ByteString.Output output = ByteString.newOutput();
      serveRequest(getSession(sessionId), first.request(), output);
      if (output.size() > MAX_INLINE_ANSWER_BYTES) {
        needsSession = true;
        return Optional.empty();
      }
      BackgroundScheduler.PROCESS.awaitUplink(output.size(), System.nanoTime());
      ByteString answer = output.toByteString();
      needsSession = !first.completeness().isComplete(answer);
      return Optional.of(
          InlineFetch.newBuilder()
              .setRequest(first.request())
              .setResponse(answer)
              .setIsComplete(!needsSession)
              .build());
    } finally {
      if (!needsSession) {
        closeSession(sessionId);
      }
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
        sessions.put(request.getSessionId(), createSession(request.getSessionId(), replica));
        return OpenSnapshotResponse.Status.OPEN;
      }
    } catch (CorruptCopyException e) {
      replica.reportTransferFailure(e);
    } catch (ReplicaUnavailableException e) {
      throw new RpcException(RpcException.Status.UNAVAILABLE, String.valueOf(e.getMessage()), e);
    }
    if (request.getAcceptsModifiedOldCopy()
        && replica.getState().isDiverged(replica.getRecord())
        && openModifiedOldCopy(request.getSessionId(), replica)) {
      return OpenSnapshotResponse.Status.OPEN;
    }
    if (request.getAwaitsRepair() && replica.isRepairPending()) {
      throw new RpcException(RpcException.Status.UNAVAILABLE, "the replica is being repaired");
    }
    return replica.getFault().filter(ReplicaFault::isCorruption).isPresent()
        ? OpenSnapshotResponse.Status.DAMAGED
        : OpenSnapshotResponse.Status.NO_REPLICA;
  }

  /** Returns false if the replica cannot serve its sealed content. */
  private boolean openModifiedOldCopy(String sessionId, Replica replica) throws IOException {
    CopyRecord record = replica.getRecord();
    if (!record.hasSuccessor()) {
      return false;
    }
    try {
      Optional<CopySnapshot> snapshot =
          replica
              .openDivergedFiles()
              .openSealedSnapshot(
                  new VersionedDigest(record.getVersion(), Digest.fromBytes(record.getDigest())));
      sessions.put(
          sessionId,
          snapshot.isPresent()
              ? new Session(
                  replica,
                  null,
                  record.getVersion(),
                  snapshot.get(),
                  new StampedLock(),
                  new AtomicLong(System.nanoTime()))
              : createSession(sessionId, replica));
      return true;
    } catch (IOException e) {
      if (e instanceof ReplicaUnavailableException
          || e instanceof NoSuchFileException
          || replica.reportTransferFailure(e) instanceof CorruptCopyException) {
        return false;
      }
      throw e;
    }
  }

  private static boolean needsRedo(Replica replica) throws ReplicaUnavailableException {
    try (ReplicaHandle handle = replica.acquireHandle()) {
      return handle.getStore().needsRedo();
    }
  }

  private Session createSession(String id, Replica replica) throws IOException {
    ReplicaHandle handle =
        replica
            .getRewriter()
            .acquirePreemptibleHandle(() -> Thread.startVirtualThread(() -> closeSession(id)));
    try {
      long version = handle.getStore().getVersionedDigest().version();
      replica.getRewriter().getHistory().checkNoLostWrites(version);
      CopySnapshot snapshot = handle.getStore().openSnapshot();
      if (isRetentionShort) {
        snapshot.setRereadCondition(replica.getVolumeStamp()::expectsCachedReread);
      }
      return new Session(
          replica, handle, version, snapshot, new StampedLock(), new AtomicLong(System.nanoTime()));
    } catch (IOException | RuntimeException e) {
      handle.close();
      throw e;
    }
  }

  private void serveFetch(FetchSnapshotRequest request, RpcExchange<PieceHeader> exchange)
      throws IOException, InterruptedException {
    if (request.getIsPiece()) {
      servePiece(request, PieceCalls.adaptExchange(exchange));
      return;
    }
    Session session = prepareFetch(request);
    exchange.respond(PieceHeader.getDefaultInstance());
    serveRequest(
        session,
        request.getRequest(),
        BackgroundScheduler.PROCESS.paceOutput(exchange.getResponseBody(), System.nanoTime()));
  }

  private void servePiece(FetchSnapshotRequest request, BulkExchange<PieceHeader> exchange)
      throws IOException, InterruptedException {
    Session session = prepareFetch(request);
    long startNanos = System.nanoTime();
    boolean isCritical =
        criticalResourceIds.getIfPresent(session.replica().getId().getResourceId()) != null;
    long priority = startNanos + (isCritical ? PIECE_DELAY_NANOS / 2 : PIECE_DELAY_NANOS);
    // A piece is read only when its turn has come, so a long queue takes no memory.
    BackgroundScheduler.PROCESS.awaitUplink(PIECE_ADMISSION_BYTES, priority);
    try (var _ =
        MemoryBudget.PROCESS
            .getAccount(MemoryPool.SERVED_PIECES, request.getReceiverAddress())
            .reserve(PieceContent.TYPICAL_BYTES, Deadline.NONE, exchange::checkNotCancelled)) {
      exchange.checkNotCancelled();
      try (BulkBody body =
          new PieceWork(/* isSent= */ true, isCritical)
              .runOperation(
                  () ->
                      PieceContent.collectBytes(
                          output -> serveRequest(session, request.getRequest(), output)))) {
        // The sending is not timed, since a slow receiver prolongs it too.
        boolean isPrompt = System.nanoTime() - startNanos <= MAX_PROMPT_PIECE_NANOS;
        (isPrompt ? promptPieceCount : delayedPieceCount).incrementAndGet();
        exchange.sendResponse(
            PieceHeader.newBuilder()
                .setVersion(getStoreVersion(session))
                .setSenderIsLeader(group.getStatus().leader())
                .setIsCritical(isCritical)
                .build(),
            body,
            priority);
      }
    }
  }

  private Session prepareFetch(FetchSnapshotRequest request)
      throws IOException, InterruptedException {
    Session session = joinSession(request);
    awaitVersion(session, request.getMinimumVersion());
    probes.recordReceiver(request.getReceiverAddress());
    return session;
  }

  private Session joinSession(FetchSnapshotRequest request)
      throws IOException, InterruptedException {
    String sessionId = request.getSessionId();
    Lock lock = openLocks.get(sessionId);
    lock.lock();
    try {
      if (!sessions.containsKey(sessionId)
          && request.hasCopy()
          && closedSessionIds.getIfPresent(sessionId) == null) {
        OpenSnapshotResponse.Status status =
            openSession(
                OpenSnapshotRequest.newBuilder()
                    .setSessionId(sessionId)
                    .setCopy(request.getCopy())
                    .build());
        if (status != OpenSnapshotResponse.Status.OPEN) {
          throw new RpcException(RpcException.Status.INVALID, "the snapshot's status is " + status);
        }
      }
      return getSession(sessionId);
    } finally {
      lock.unlock();
    }
  }

  private static void awaitVersion(Session session, long version)
      throws RpcException, InterruptedException {
    if (getStoreVersion(session) < version) {
      var _ =
          session.replica().awaitRecord(record -> record.getVersion() >= version, CATCH_UP_TIMEOUT);
      session.replica().applyPendingChanges();
    }
    if (getStoreVersion(session) < version) {
      throw new RpcException(
          RpcException.Status.UNAVAILABLE, "the replica has not reached version " + version);
    }
  }

  private static long getStoreVersion(Session session) {
    ReplicaHandle handle = session.handle();
    return handle == null ? session.version() : handle.getStore().getVersionedDigest().version();
  }

  private static void serveRequest(Session session, ByteString request, OutputStream response)
      throws IOException {
    Failpoints.reach("storage.serveSnapshot");
    long stamp = session.lock().tryReadLock();
    if (stamp == 0) {
      throw createExpiredException();
    }
    try {
      session.snapshot().serve(request, response);
    } catch (InvalidRequestException e) {
      throw new RpcException(RpcException.Status.INVALID, String.valueOf(e.getMessage()), e);
    } catch (IOException e) {
      if (session.replica().reportTransferFailure(e) instanceof CorruptCopyException damage) {
        throw new RpcException(RpcException.Status.CORRUPT, String.valueOf(damage.getMessage()), e);
      }
      throw e;
    } finally {
      session.renewedNanos().set(System.nanoTime());
      session.lock().unlockRead(stamp);
    }
  }

  private void closeSession(String sessionId) {
    Session session = sessions.remove(sessionId);
    if (session != null) {
      session.lock().asWriteLock().lock();
      session.snapshot().close();
      Optional.ofNullable(session.handle()).ifPresent(ReplicaHandle::close);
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

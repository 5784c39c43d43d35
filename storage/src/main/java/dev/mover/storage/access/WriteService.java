package dev.mover.storage.access;

import com.google.common.io.ByteStreams;
import dev.mover.protocol.AccessResponse;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.Payload;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.WriteRequest;
import dev.mover.protocol.namespace.Admission;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.routing.ReplayProcedure;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.server.RpcExchange;
import dev.mover.rpc.server.RpcServer;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.runtime.file.FullDisk;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.storage.health.GroupSpaceMonitor;
import dev.mover.storage.payload.PayloadReplicator;
import dev.mover.storage.payload.PayloadStore;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.replica.DiskSpace;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaHandle;
import dev.mover.storage.replica.ReplicaSet;
import dev.mover.storage.replica.ReplicaUnavailableException;
import dev.mover.storage.replica.SpacePriority;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.InsufficientSpaceException;
import dev.mover.storage.spi.InvalidRequestException;
import dev.mover.storage.spi.PreparedWrite;
import dev.mover.storage.spi.ProgressListener;
import dev.mover.storage.spi.RetryableException;
import dev.mover.storage.state.NamespaceState;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Admits, validates and commits clients' writes on the leader, and parks them during a pause. */
public final class WriteService {
  private static final Duration PARK_TIMEOUT = Duration.ofSeconds(1);
  private static final String NO_SPACE_MESSAGE = "the namespace is out of disk space";
  private static final int MAX_WRITES_PER_COPY = 1024;
  private static final int REQUEST_ID_BYTES = 16;

  private final NamespaceGroup group;
  private final NamespaceState state;
  private final ReplicaSet replicas;
  private final PayloadStore payloads;
  private final PayloadReplicator payloadReplicator;
  private final WriteCredentials credentials;
  private final WriterThrottle throttle;
  private final DiskSpace diskSpace;
  private final GroupSpaceMonitor spaceMonitor;
  private final Map<CopyId, WriteQueue> queues = new ConcurrentHashMap<>();
  private final BatchSizeLimit batchSizeLimit = new BatchSizeLimit();

  public WriteService(
      NamespaceGroup group,
      NamespaceState state,
      ReplicaSet replicas,
      PayloadStore payloads,
      PayloadReplicator payloadReplicator,
      WriteCredentials credentials,
      WriterThrottle throttle,
      DiskSpace diskSpace) {
    this.group = group;
    this.state = state;
    this.replicas = replicas;
    this.payloads = payloads;
    this.payloadReplicator = payloadReplicator;
    this.credentials = credentials;
    this.throttle = throttle;
    this.diskSpace = diskSpace;
    this.spaceMonitor = new GroupSpaceMonitor(group, diskSpace);
  }

  public void handleWrite(WriteRequest request, RpcExchange<AccessResponse> exchange)
      throws IOException, InterruptedException {
    handleWrite(request, exchange, System.nanoTime());
  }

  /** Returns the handler of a call that has just arrived, and may wait for a thread. */
  public RpcServer.StreamingHandler<WriteRequest, AccessResponse> createQueuedHandler() {
    long arrivalNanos = System.nanoTime();
    return (request, exchange) -> handleWrite(request, exchange, arrivalNanos);
  }

  private void handleWrite(
      WriteRequest request, RpcExchange<AccessResponse> exchange, long arrivalNanos)
      throws IOException, InterruptedException {
    WriteDeadline deadline = new WriteDeadline(request, exchange, arrivalNanos, System::nanoTime);
    Failpoints.reach("storage.receiveWrite");
dev.mover.runtime.Trace.add(request.getCredential().getCopy().getResourceId(), request.getCredential().getCopy().getEpoch() == 1 ? "s.writeIn" : "d.writeIn");

    if (request.getKnownVersion() != ReplayProcedure.NO_VERSION) {
      Failpoints.reach("storage.admitWrite", request.getCredential().getCopy().getResourceId());
    }
    if (!credentials.isAuthentic(request.getCredential())
        || request.getRequestId().size() != REQUEST_ID_BYTES) {
      throw new RpcException(
          RpcException.Status.INVALID, "the write has an invalid credential or request id");
    }
    group.checkLeader();
    CopyRecord record = CopyLookup.awaitWriteBase(state, replicas, request);
    dev.mover.runtime.Trace.add(request.getCredential().getCopy().getResourceId(), request.getCredential().getCopy().getEpoch() == 1 ? "s.base" : "d.base");
if (Copies.isCurrent(record) && record.getVersion() < request.getKnownVersion()) {
      // Either a recovery has lowered the version, or this member lags.
      group.getLog().awaitReadIndex();
      record = CopyLookup.awaitWriteBase(state, replicas, request);
    }
    try {
      Optional<AccessResponse> earlyResponse = checkBeforeBody(request, record);
      deadline.respond(
          earlyResponse.isPresent()
              ? earlyResponse.get()
              : executeWrite(
                  replicas.getReplica(record.getId()), new PendingWrite(request, deadline)));
    } catch (InvalidRequestException e) {
      deadline.respond(
          AccessResponses.create(AccessResponse.Status.INVALID, record, e.getMessage()));
    } catch (ReplicaUnavailableException e) {
      // A replica that has no space to apply a committed change throws before the space check.
      boolean isOutOfSpace =
          request.getOperation() == WriteRequest.Operation.CONTENT
              && !diskSpace.hasSpace(SpacePriority.FLUSH);
      deadline.respond(
          createRetry(record, e.getMessage()).toBuilder().setIsOutOfSpace(isOutOfSpace).build());
    } catch (CorruptCopyException | RetryableException e) {
      deadline.respond(createRetry(record, e.getMessage()));
    }
  }

  /**
   * Returns the responses that need no commit: a fact that never changes, or a request to retry.
   */
  private Optional<AccessResponse> checkBeforeBody(WriteRequest request, CopyRecord record)
      throws IOException {
    if (Admission.isHeld(record)) {
      return Optional.of(createRetry(record, ""));
    }
    AccessResponse.Status ownership = Admission.checkOwnership(record);
    if (ownership == AccessResponse.Status.NOT_ACTIVE) {
      // A deposed leader may not know the copy.
      group.getLog().awaitReadIndex();
    }
    long nowMillis = System.currentTimeMillis();
    Admission.Verdict verdict =
        Admission.checkWrite(
            record, state.getRecords().getReceipts(record.getId()), request, nowMillis);
    boolean isEvicted =
        verdict.equals(new Admission.Refused(AccessResponse.Status.RECEIPT_EVICTED));
    if (isEvicted && request.getProbesSpace() && !diskSpace.getGroupSpace().acceptsContent()) {
      return Optional.of(createSpaceRetry(record));
    }
    if (ownership != AccessResponse.Status.OK
        || verdict instanceof Admission.Replayed
        || isEvicted) {
      return Optional.of(AccessResponses.fromVerdict(verdict, record));
    }
    if (verdict.equals(new Admission.Refused(AccessResponse.Status.INVALID))) {
      return Optional.of(
          AccessResponses.create(
              AccessResponse.Status.INVALID,
              record,
              Admission.findViolation(record, request).orElse("the operation is unknown")));
    }
    if (request.getOperation() == WriteRequest.Operation.RESIZE) {
      if (group.getStatus().featureLevel() < FeatureLevel.RELEASE_0_4) {
        return Optional.of(createRetry(record, "a member of the namespace is not upgraded"));
      }
      if (!diskSpace.getGroupSpace().acceptsContent()) {
        return Optional.of(createSpaceRetry(record));
      }
    }
    if (request.getCredential().getExpiresAtMillis() < nowMillis) {
      return Optional.of(
          createRetry(record, "the write credential expired").toBuilder()
              .setTimeMillis(nowMillis)
              .build());
    }
    // Only its body tells whether a write to a volume needs space.
    if (request.getOperation() == WriteRequest.Operation.CONTENT
        && record.getSpec().getKind() != ResourceKind.VOLUME
        && !diskSpace.getGroupSpace().acceptsContent()) {
      return Optional.of(createSpaceRetry(record));
    }
    return Optional.empty();
  }

  private AccessResponse executeWrite(Replica replica, PendingWrite write)
      throws IOException, InterruptedException {
    WriteQueue queue =
        queues.compute(
            replica.getId(),
            (id, existing) -> {
              WriteQueue result =
                  existing != null
                      ? existing
                      : new WriteQueue(group, state, replica, batchSizeLimit);
              result.getRegisteredWrites().add(write);
              return result;
            });
    try {
      if (queue.getRegisteredWrites().size() > MAX_WRITES_PER_COPY) {
        return createRetry(
            replica.getRecord(),
            "the resource has more than " + MAX_WRITES_PER_COPY + " writes in progress");
      }
      return write.getRequest().getOperation() == WriteRequest.Operation.CONTENT
          ? writeContent(replica, queue, write)
          : commitWrite(replica, queue, write);
    } catch (IOException e) {
      throw replica.reportReadFailure(e);
    } finally {
      queues.computeIfPresent(
          replica.getId(),
          (id, existing) -> {
            existing.getRegisteredWrites().remove(write);
            return existing.getRegisteredWrites().isEmpty() ? null : existing;
          });
    }
  }

  private AccessResponse writeContent(Replica replica, WriteQueue queue, PendingWrite write)
      throws IOException, InterruptedException {
    WritePayloads files =
        new WritePayloads(
            payloads,
            diskSpace,
            write,
            payloadReplicator::discardOnPeers,
            payloadReplicator::replicatePayloads);
    InputStream body = write.getDeadline().openBody();
    try (files;
        ReplicaHandle handle = replica.acquireHandle();
        WriteMemory memory =
            new WriteMemory(
                MemoryBudget.PROCESS.getAccount(
                    MemoryPool.PREPARED_WRITES, replica.getId().getResourceId()));
        PreparedWrite content =
            prepareContent(
                handle, memory.wrapBody(body), files, () -> reportProgress(replica, write))) {
      dev.mover.runtime.Trace.add(replica.getId().getResourceId(), replica.getId().getEpoch() == 1 ? "s.prepared" : "d.prepared");
content.setContext(group.getStatus().featureLevel(), write.getRequest().getImportCondition());
      memory.reserveForCommit(content.getMaxBodyBytes());
      return commitContent(replica, queue, write, content);
    } catch (InsufficientSpaceException _) {
      long sizeBytes = files.getChargedBytes() + ByteStreams.exhaust(body);
      return refuseOversizedWrite(replica.getRecord(), sizeBytes);
    }
  }

  private AccessResponse commitContent(
      Replica replica, WriteQueue queue, PendingWrite write, PreparedWrite content)
      throws IOException, InterruptedException {
    List<Payload> files = content.getPayloads();
    long payloadBytes = files.stream().mapToLong(Payload::getSizeBytes).sum();
    write.getDeadline().reportStreamProgress();
    diskSpace.expectBytes(content.getMaxBodyBytes());
    // Below that level, the space for a trim in the log would not come back.
    if (content.needsSpace()
        ? !diskSpace.getGroupSpace().acceptsContent()
        : !diskSpace.hasSpace(SpacePriority.FLUSH)) {
      return createSpaceRetry(replica.getRecord()).toBuilder()
          .setInvitesProbe(content.needsSpace())
          .build();
    }
    if (!files.isEmpty()
        && !payloadReplicator.replicatePayloads(files, write.getDeadline()::reportStreamProgress)) {
      return spaceMonitor.isTooLargeForFollowers(payloadBytes)
          ? createSpaceRefusal(replica.getRecord(), payloadBytes)
          : createRetry(
              replica.getRecord(), "a majority of the storage nodes could not store the data");
    }
    throttle.delayWrite(
        replica,
        content.getMaxBodyBytes() + payloadBytes,
        !files.isEmpty(),
        Duration.ofMillis(write.getRequest().getOverlapWaitMillis()));
    write.setContent(content);
    return content.needsSpace()
        ? commitReservedWrite(replica, queue, write, content.getMaxBodyBytes())
        : commitWrite(replica, queue, write);
  }

  /** Reservations are upper bounds, so only a measurement can report the namespace as full. */
  private AccessResponse commitReservedWrite(
      Replica replica, WriteQueue queue, PendingWrite write, long bodyBytes)
      throws IOException, InterruptedException {
    Optional<DiskSpace.Reservation> reservation =
        diskSpace.getGroupSpace().tryReserveWrite(bodyBytes);
    if (reservation.isEmpty()) {
      return diskSpace.getGroupSpace().acceptsContent()
          ? createRetry(replica.getRecord(), "writes in flight may use the remaining disk space")
          : createSpaceRetry(replica.getRecord());
    }
    try (var _ = reservation.get()) {
      return commitWrite(replica, queue, write);
    }
  }

  /**
   * The refusal is final, because each replay would write the body again, unless the next attempt
   * goes to a leader with more space or is refused before its body.
   */
  private AccessResponse refuseOversizedWrite(CopyRecord record, long sizeBytes)
      throws IOException {
    diskSpace.refresh();
    return !diskSpace.getGroupSpace().acceptsContent() || spaceMonitor.handOverForWrite(sizeBytes)
        ? createSpaceRetry(record)
        : createSpaceRefusal(record, sizeBytes);
  }

  private static AccessResponse createSpaceRetry(CopyRecord record) {
    return createRetry(record, NO_SPACE_MESSAGE).toBuilder()
        .setIsOutOfSpace(true)
        .setInvitesProbe(true)
        .build();
  }

  private static AccessResponse createSpaceRefusal(CopyRecord record, long sizeBytes) {
    return AccessResponses.create(
        AccessResponse.Status.INVALID,
        record,
        NO_SPACE_MESSAGE + " for a write of at least " + sizeBytes + " bytes");
  }

  /** Ends a long validation after a Seal, since it would delay the old copy's deletion. */
  private static void reportProgress(Replica replica, PendingWrite write) throws IOException {
    if (replica.getRecord().hasSuccessor()) {
      throw new RetryableException("the resource has moved");
    }
    write.getDeadline().reportProgress();
  }

  /** A body that a deposed leader finds invalid may be valid against the current state. */
  private PreparedWrite prepareContent(
      ReplicaHandle handle, InputStream body, WritePayloads files, ProgressListener listener)
      throws IOException {
    long term = group.getStatus().term();
    try {
      return handle.getStore().prepareWrite(body, files, listener);
    } catch (InvalidRequestException e) {
      group.getLog().awaitReadIndex();
      if (group.getStatus().term() != term) {
        throw new RpcException(
            RpcException.Status.UNAVAILABLE, "the leader changed during validation", e);
      }
      throw e;
    } catch (IOException e) {
      // Another program or a quota can exhaust the space between two measurements.
      throw FullDisk.isNoSpaceError(e) ? new InsufficientSpaceException(e.toString()) : e;
    }
  }

  private static AccessResponse commitWrite(Replica replica, WriteQueue queue, PendingWrite write)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + PARK_TIMEOUT.toNanos();
    while (true) {
      Duration remaining = Duration.ofNanos(deadlineNanos - System.nanoTime());
      replica.awaitRecord(candidate -> candidate.getState() != CopyState.PAUSED, remaining);
      CopyRecord record = replica.getWriteBaseRecord();
      if (!Copies.isCurrent(record)) {
        return AccessResponses.create(Admission.checkOwnership(record), record, "");
      }
      if (write.getDeadline().isExpired()) {
        return createRetry(record, WriteDeadline.EXPIRY_MESSAGE);
      }
      if (record.getState() == CopyState.PAUSED || remaining.isNegative()) {
        return createRetry(record, "writes are paused for a move");
      }
      AccessResponse response = queue.submitWrite(write);
      if (response.getStatus() != AccessResponse.Status.RETRY) {
        return response;
      }
    }
  }

  private static AccessResponse createRetry(CopyRecord record, @Nullable String message) {
    return AccessResponses.create(AccessResponse.Status.RETRY, record, message);
  }
}

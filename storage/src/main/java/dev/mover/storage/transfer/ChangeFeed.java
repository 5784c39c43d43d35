package dev.mover.storage.transfer;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.mover.protocol.Change;
import dev.mover.protocol.ChangeRange;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.GetChangesResponse;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.ReceiptHistory;
import dev.mover.protocol.namespace.Admission;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.namespace.ReclaimRules;
import dev.mover.protocol.namespace.Remainders;
import dev.mover.protocol.transfer.ChangeRanges;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.server.HandlerPool;
import dev.mover.rpc.server.RpcServer;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.background.BandwidthCeiling;
import dev.mover.storage.access.WriterThrottle;
import dev.mover.storage.peer.BandwidthLimit;
import dev.mover.storage.peer.GetChangesBatch;
import dev.mover.storage.peer.GetChangesBatchResponse;
import dev.mover.storage.peer.GetChangesRequest;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.peer.PeerMethods;
import dev.mover.storage.replica.ChangeBuffer;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaHandle;
import dev.mover.storage.replica.ReplicaSet;
import dev.mover.storage.spi.VersionedDigest;
import dev.mover.storage.state.NamespaceState;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a move's destination the recent changes of the pinned source. Runs on the source's leader.
 */
public final class ChangeFeed {
  private static final Logger LOG = LoggerFactory.getLogger(ChangeFeed.class);

  private static final int MAX_RANGE_BYTES = 4 << 20;

  /** The requests of a batch after this many bytes of changes are deferred. */
  private static final int MAX_BATCH_BYTES = 1 << 20;

  private static final GetChangesResponse DEFERRED =
      GetChangesResponse.newBuilder().setDeferred(true).build();

  /** A call may wait for the disk or for bandwidth. */
  private static final HandlerPool.Limits HANDLER_LIMITS =
      new HandlerPool.Limits(1_024, 16, 32_768);

  private final NamespaceGroup group;
  private final NamespaceState state;
  private final ReplicaSet replicas;
  private final WriterThrottle throttle;

  public ChangeFeed(
      NamespaceGroup group, NamespaceState state, ReplicaSet replicas, WriterThrottle throttle) {
    this.group = group;
    this.state = state;
    this.replicas = replicas;
    this.throttle = throttle;
  }

  public void registerMethods(RpcServer server) {
    HandlerPool pool = new HandlerPool(HANDLER_LIMITS);
    server.registerPooled(
        PeerMethods.GET_CHANGES,
        _ -> pool,
        request -> request.getCopy().getResourceId(),
        this::handleGetChanges);
    server.registerPooled(
        PeerMethods.GET_CHANGES_BATCH,
        _ -> pool,
        batch ->
            batch.getRequestsCount() == 0 ? "" : batch.getRequests(0).getCopy().getResourceId(),
        this::handleBatch);
    server.register(
        PeerMethods.CHARGE_BANDWIDTH,
        request -> {
          group.checkLeader();
          return SourceBandwidth.handleCharge(request);
        });
  }

  /**
   * Requests for sizes come first, and open the stores whose digest is unknown. Those for changes
   * then wait for neither the disk nor bandwidth, so that the remainders stay small.
   */
  private GetChangesBatchResponse handleBatch(GetChangesBatch batch)
      throws IOException, InterruptedException {
    group.checkLeader();
    Map<CopyId, GetChangesResponse> responses = new HashMap<>();
    Map<Boolean, List<GetChangesRequest>> requestsByNeed =
        batch.getRequestsList().stream().collect(Collectors.partitioningBy(this::needsDisk));
    BatchReads.readAll(
        requestsByNeed.getOrDefault(true, List.of()),
        request -> Optional.of(Map.entry(request.getCopy(), handleGetChanges(request))),
        entry -> responses.put(entry.getKey(), entry.getValue()));
    long sizeBytes = 0;
    for (GetChangesRequest request : requestsByNeed.getOrDefault(false, List.of())) {
      if (sizeBytes < MAX_BATCH_BYTES) {
        try {
          GetChangesResponse changes =
              handleGetChanges(request.toBuilder().setIsPaused(true).build());
          responses.put(request.getCopy(), changes);
          sizeBytes += changes.getSerializedSize();
        } catch (IOException e) {
          LOG.debug("A copy is left to its own transfer round", e);
        }
      }
    }
    return GetChangesBatchResponse.newBuilder()
        .addAllResponses(
            Lists.transform(
                batch.getRequestsList(),
                request -> responses.getOrDefault(request.getCopy(), DEFERRED)))
        .build();
  }

  private boolean needsDisk(GetChangesRequest request) {
    return request.getBaseVersion() < 0
        && replicas.findReplica(request.getCopy()).flatMap(Replica::findKnownDigest).isEmpty();
  }

  /** Needs no ReadIndex: any committed prefix is correct, and Seal refuses a stale version. */
  private GetChangesResponse handleGetChanges(GetChangesRequest request)
      throws IOException, InterruptedException {
    group.checkLeader();
    if (request.getForkRead() != GetChangesRequest.ForkRead.NO_FORK) {
      return describeForkSource(request);
    }
    Replica replica = replicas.findReplica(request.getCopy()).orElse(null);
    CopyRecord record = replica == null ? CopyRecord.getDefaultInstance() : replica.getRecord();
    if (replica != null && Copies.canRecoverFrom(record, request.getMoveEpoch())) {
      return describeOldCopy(record, replica);
    }
    if (replica == null || record.getPinEpoch() != request.getMoveEpoch()) {
      group.getLog().awaitReadIndex();
      throw new RpcException(
          RpcException.Status.INVALID,
          "the source is not pinned by epoch " + request.getMoveEpoch());
    }
    Optional<ChangeRange> remainder =
        state.getRecords().findRemainder(record.getId(), request.getBaseVersion());
    if (remainder.isPresent() && !request.getIncludeReceipts()) {
      return GetChangesResponse.newBuilder()
          .setVersion(Remainders.getEndVersion(remainder.get()))
          .setRange(remainder.get())
          .build();
    }
    if (request.getWriterLimitBytesPerSecond() > 0) {
      throttle.setLimit(request.getCopy(), request.getWriterLimitBytesPerSecond());
    }
    GetChangesResponse changes = readWithinLimit(request, replica);
    Optional<NamespaceCommand> expiry =
        request.getBaseVersion() < 0 ? Optional.empty() : Remainders.planExpiry(record, changes);
    if (expiry.isPresent() && !group.propose(expiry.get().toBuilder()).getRejection().isEmpty()) {
      throw new RpcException(RpcException.Status.INVALID, "the move was sealed or aborted");
    }
    return changes;
  }

  /** A fork must contain each write that a read would see when its bulk copy begins. */
  private GetChangesResponse describeForkSource(GetChangesRequest request) throws IOException {
    boolean isBeginning = request.getForkRead() == GetChangesRequest.ForkRead.BEGIN;
    if (isBeginning) {
      group.getLog().awaitReadIndex();
      state.requireSealCheck();
    }
    CopyRecord record = state.getRecords().getRecord(request.getCopy());
    if (isBeginning && (!Copies.isCurrent(record) || Admission.hasRecoveryFence(record))) {
      throw new RpcException(
          RpcException.Status.INVALID,
          "the source is "
              + (Admission.hasRecoveryFence(record) ? "fenced by a recovery" : record.getState()));
    }
    if (request.getWriterLimitBytesPerSecond() > 0) {
      throttle.setForkLimit(request.getCopy(), request.getWriterLimitBytesPerSecond());
    }
    return GetChangesResponse.newBuilder()
        .setVersion(record.getVersion())
        .setSizeBytes(replicas.getReplica(request.getCopy()).getSizeBytes())
        .build();
  }

  private GetChangesResponse readWithinLimit(GetChangesRequest request, Replica replica)
      throws IOException, InterruptedException {
    BandwidthLimit limit = request.getBandwidthLimit();
    BandwidthCeiling ceiling =
        BackgroundScheduler.PROCESS.getCeiling(limit.getGroup(), limit.getBytesPerSecond());
    ceiling.setRate(limit.getBytesPerSecond());
    if (limit.getBytesPerSecond() == 0 || request.getBaseVersion() < 0) {
      return readChanges(request, replica);
    }
    if (request.getIsPaused()) {
      ceiling.correctCharge(MAX_RANGE_BYTES);
    } else if (!ceiling.tryCharge(
        request.getCopy().getResourceId(), MAX_RANGE_BYTES, SourceBandwidth.ADMISSION_TIMEOUT)) {
      return DEFERRED;
    }
    GetChangesResponse changes = GetChangesResponse.getDefaultInstance();
    try {
      changes = readChanges(request, replica);
      return changes;
    } finally {
      ceiling.correctCharge(changes.getSerializedSize() - (long) MAX_RANGE_BYTES);
    }
  }

  /** An old copy has no further change and no receipt, and must arrive with its sealed digest. */
  private static GetChangesResponse describeOldCopy(CopyRecord record, Replica replica)
      throws IOException {
    ByteString digest = record.getDigest();
    if (ReclaimRules.hasUnknownDigest(record)) {
      try (ReplicaHandle handle = replica.acquireHandle()) {
        VersionedDigest stored = handle.getStore().getVersionedDigest();
        if (stored.version() == record.getVersion()) {
          digest = stored.digest().toBytes();
        }
      }
    }
    return GetChangesResponse.newBuilder()
        .setVersion(record.getVersion())
        .setSizeBytes(replica.getSizeBytes())
        .setRange(
            ChangeRange.newBuilder()
                .setBaseVersion(record.getVersion())
                .setDigest(digest)
                .setAttributes(record.getAttributes()))
        .setReceipts(ReceiptHistory.newBuilder().setEvictedVersion(record.getVersion()))
        .build();
  }

  private GetChangesResponse readChanges(GetChangesRequest request, Replica replica)
      throws IOException {
    CopyRecord record = replica.getRecord();
    VersionedDigest storeState = replica.readDigest();
    GetChangesResponse.Builder response =
        GetChangesResponse.newBuilder()
            .setVersion(record.getVersion())
            .setSizeBytes(replica.getSizeBytes());
    if (request.getBaseVersion() >= 0) {
      addRange(response, replica, record, storeState, request.getBaseVersion());
    }
    if (response.hasRange() && request.getIncludeReceipts()) {
      long endVersion = request.getBaseVersion() + response.getRange().getChangesCount();
      response.setReceipts(state.getRecords().getReceipts(record.getId()).getHistory(endVersion));
    }
    return response.build();
  }

  /** The range ends at the version of {@code record} or before it. */
  private static void addRange(
      GetChangesResponse.Builder response,
      Replica replica,
      CopyRecord record,
      VersionedDigest storeState,
      long baseVersion)
      throws RpcException {
    ChangeRange.Builder range =
        ChangeRange.newBuilder().setBaseVersion(baseVersion).setAttributes(record.getAttributes());
    if (baseVersion >= record.getVersion()) {
      if (baseVersion != record.getVersion() || baseVersion != storeState.version()) {
        throw new RpcException(RpcException.Status.UNAVAILABLE, "the copy is between two versions");
      }
      response.setRange(range.setDigest(storeState.digest().toBytes()));
      return;
    }
    long totalBytes = 0;
    for (ChangeBuffer.Entry entry : replica.getJournal().getEntriesAfter(baseVersion)) {
      Change change = entry.change();
      if (change.getReceipt().getVersion() > record.getVersion()) {
        break;
      }
      totalBytes += change.getSerializedSize();
      if (totalBytes <= MAX_RANGE_BYTES || range.getChangesCount() == 0) {
        range.addChanges(change).setDigest(Objects.requireNonNull(entry.digest()).toBytes());
      } else {
        response.setRemainingBytes(response.getRemainingBytes() + change.getSerializedSize());
      }
    }
    if (range.getChangesCount() > 0) {
      response.setRange(
          range.setAttributes(
              ChangeRanges.computeAttributes(record, baseVersion, range.getChangesList())));
    }
  }
}

package dev.mover.storage.transfer;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.TransferBatchRequest;
import dev.mover.protocol.TransferBatchResponse;
import dev.mover.protocol.TransferRoundRequest;
import dev.mover.protocol.TransferRoundResponse;
import dev.mover.protocol.namespace.Copies;
import dev.mover.rpc.service.NamespaceLocator;
import dev.mover.storage.peer.BandwidthLimit;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.replica.DiskSpace;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaSet;
import dev.mover.storage.state.NamespaceState;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Serves a coordinator's requests for transfer rounds on the destination's leader. */
public final class TransferRoundService {
  private final NamespaceGroup group;
  private final NamespaceState state;
  private final ReplicaSet replicas;
  private final BulkCopyService bulkCopies;
  private final TransferBatch.Context batchContext;
  private final SourceBandwidth bandwidth;
  private final NamespaceLocator namespaces;
  private final DiskSpace diskSpace;
  private final SharedJobs<TransferRound> rounds = new SharedJobs<>();
  private final SharedJobs<ForkRound> forkRounds = new SharedJobs<>();
  private final Cache<CopyId, InboundMove> moves =
      CacheBuilder.newBuilder().expireAfterAccess(Duration.ofMinutes(1)).build();

  public TransferRoundService(
      NamespaceGroup group,
      NamespaceState state,
      ReplicaSet replicas,
      RelayService relays,
      NamespaceLocator namespaces,
      DiskSpace diskSpace,
      BatchRestoreService batchRestores) {
    batchContext =
        new TransferBatch.Context(
            group,
            namespaces,
            relays,
            new BatchCopier(group, batchRestores, relays.getLateRelay()));
    this.group = group;
    this.state = state;
    this.replicas = replicas;
    bulkCopies = new BulkCopyService(group, namespaces, relays);
    bandwidth = relays.getBandwidth();
    this.diskSpace = diskSpace;
    this.namespaces = namespaces;
  }

  public TransferRoundResponse handleTransferRound(TransferRoundRequest request)
      throws IOException, InterruptedException {
    group.checkLeader();
    CopyId id = request.getCopy();
    Replica replica = replicas.findReplica(id).orElse(null);
    if (replica == null || replica.getRecord().getState() != CopyState.STAGING) {
      group.getLog().awaitReadIndex();
      return TransferRoundResponse.newBuilder().setRecord(state.getRecords().getRecord(id)).build();
    }
    CopyRecord record = replica.getRecord();
    if (Copies.isVerified(record) && !diskSpace.getGroupSpace().acceptsContent()) {
      return TransferRoundResponse.newBuilder()
          .setRecord(record)
          .setFailure("the destination is out of disk space")
          .setFailureIsPermanent(true)
          .build();
    }
    if (record.hasForkPoint()) {
      return pollForkRound(replica, request);
    }
    InboundMove move = updateMove(record, request);
    SharedJobs.Poll<TransferRound> poll =
        rounds.pollJob(
            id, () -> new TransferRound(group, bulkCopies, replica, move, request.getAppendOnly()));
    TransferRoundResponse.Builder response = move.createResponse().setRecord(replica.getRecord());
    return (poll.finished() ? response.mergeFrom(poll.job().getResult()) : response).build();
  }

  public TransferBatchResponse handleTransferBatch(TransferBatchRequest request)
      throws IOException, InterruptedException {
    group.checkLeader();
    Map<String, TransferBatch> batchesBySource = new HashMap<>();
    Map<CopyId, InboundMove> batchMoves = new HashMap<>();
    for (CopyId id : request.getCopiesList()) {
      Replica replica = replicas.findReplica(id).orElse(null);
      CopyRecord record = replica == null ? CopyRecord.getDefaultInstance() : replica.getRecord();
      if (replica != null && record.getState() == CopyState.STAGING && !Copies.isVerified(record)) {
        InboundMove move = updateMove(record, request.getRound());
        batchMoves.put(id, move);
        batchesBySource
            .computeIfAbsent(
                record.getPredecessor().getNamespace(),
                source -> new TransferBatch(batchContext, source))
            .addCopy(replica, move);
      }
    }
    Map<CopyId, TransferRoundResponse> outcomes = new HashMap<>();
    for (TransferBatch batch : batchesBySource.values()) {
      outcomes.putAll(batch.runRounds());
    }
    TransferBatchResponse.Builder response = TransferBatchResponse.newBuilder();
    for (CopyId id : request.getCopiesList()) {
      InboundMove move = batchMoves.get(id);
      response.addRounds(
          move == null
              ? TransferRoundResponse.newBuilder()
              : move.createResponse()
                  .setRecord(state.getRecords().getRecord(id))
                  .mergeFrom(
                      outcomes.getOrDefault(id, TransferRoundResponse.getDefaultInstance())));
    }
    return response.build();
  }

  /** Returns the limit of the latest round of {@code id}, or none. */
  public BandwidthLimit getBandwidthLimit(CopyId id) {
    InboundMove move = moves.getIfPresent(id);
    return move == null ? BandwidthLimit.getDefaultInstance() : move.getBandwidthLimit();
  }

  private TransferRoundResponse pollForkRound(Replica replica, TransferRoundRequest request)
      throws InterruptedException {
    InboundMove move =
        moves
            .asMap()
            .compute(
                replica.getId(),
                (_, previous) ->
                    previous != null && previous.getSourceCopy().equals(request.getForkSource())
                        ? previous
                        : new InboundMove(
                            replica.getRecord(),
                            namespaces.getClient(request.getForkSourceNamespace()),
                            request));
    SharedJobs.Poll<ForkRound> poll =
        forkRounds.pollJob(
            replica.getId(), () -> new ForkRound(group, state, bulkCopies, replica, move));
    TransferRoundResponse.Builder response = move.createResponse().setRecord(replica.getRecord());
    return (poll.finished() ? response.mergeFrom(poll.job().getResult()) : response).build();
  }

  private InboundMove updateMove(CopyRecord record, TransferRoundRequest request) {
    InboundMove move =
        moves
            .asMap()
            .computeIfAbsent(
                record.getId(),
                _ ->
                    new InboundMove(
                        record,
                        namespaces.getClient(record.getPredecessor().getNamespace()),
                        request));
    move.setRequest(request);
    bandwidth.updateLimit(move.getBandwidthLimit());
    return move;
  }
}

package dev.mover.storage.transfer;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.TransferRoundRequest;
import dev.mover.protocol.TransferRoundResponse;
import dev.mover.protocol.namespace.Copies;
import dev.mover.rpc.service.NamespaceLocator;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.replica.DiskSpace;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaSet;
import dev.mover.storage.state.NamespaceState;
import java.io.IOException;
import java.time.Duration;

/** Serves a coordinator's requests for transfer rounds on the destination's leader. */
public final class TransferRoundService {
  private final NamespaceGroup group;
  private final NamespaceState state;
  private final ReplicaSet replicas;
  private final BulkCopyService bulkCopies;
  private final SourceBandwidth bandwidth;
  private final NamespaceLocator namespaces;
  private final DiskSpace diskSpace;
  private final SharedJobs<TransferRound> rounds = new SharedJobs<>();
  private final Cache<CopyId, InboundMove> moves =
      CacheBuilder.newBuilder().expireAfterAccess(Duration.ofMinutes(1)).build();

  public TransferRoundService(
      NamespaceGroup group,
      NamespaceState state,
      ReplicaSet replicas,
      RelayService relays,
      NamespaceLocator namespaces,
      DiskSpace diskSpace) {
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
    if (Copies.isVerified(record) && !diskSpace.acceptsContent()) {
      return TransferRoundResponse.newBuilder()
          .setRecord(record)
          .setFailure("the destination is out of disk space")
          .setFailureIsPermanent(true)
          .build();
    }
    InboundMove move =
        moves
            .asMap()
            .computeIfAbsent(
                id,
                key ->
                    new InboundMove(
                        record,
                        namespaces.getClient(record.getPredecessor().getNamespace()),
                        request));
    move.setRequest(request);
    bandwidth.updateLimit(move.getBandwidthLimit());
    SharedJobs.Poll<TransferRound> poll =
        rounds.pollJob(
            id, () -> new TransferRound(group, bulkCopies, replica, move, request.getAppendOnly()));
    TransferRoundResponse.Builder response = move.createResponse().setRecord(replica.getRecord());
    return (poll.finished() ? response.mergeFrom(poll.job().getResult()) : response).build();
  }
}

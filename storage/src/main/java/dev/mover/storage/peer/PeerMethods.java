package dev.mover.storage.peer;

import com.google.protobuf.BoolValue;
import com.google.protobuf.Empty;
import dev.mover.protocol.GetChangesResponse;
import dev.mover.protocol.Payload;
import dev.mover.protocol.ReconcileResponse;
import dev.mover.protocol.RestoreProgress;
import dev.mover.rpc.RpcMethod;

/** The calls between storage nodes; storage_peer.proto describes each request. */
public final class PeerMethods {
  public static final RpcMethod<CheckpointHeader, Empty> FETCH_CHECKPOINT =
      new RpcMethod<>("storage.fetchCheckpoint", CheckpointHeader.parser(), Empty.parser());
  public static final RpcMethod<Payload, Empty> FETCH_PAYLOAD =
      new RpcMethod<>("storage.fetchPayload", Payload.parser(), Empty.parser());
  public static final RpcMethod<ReplicatePayloadsRequest, Empty> REPLICATE_PAYLOADS =
      new RpcMethod<>(
          "storage.replicatePayloads", ReplicatePayloadsRequest.parser(), Empty.parser());
  public static final RpcMethod<ReplicatePayloadsRequest, Empty> DISCARD_PAYLOADS =
      new RpcMethod<>("storage.discardPayloads", ReplicatePayloadsRequest.parser(), Empty.parser());
  public static final RpcMethod<OpenSnapshotRequest, OpenSnapshotResponse> OPEN_SNAPSHOT =
      new RpcMethod<>(
          "storage.openSnapshot", OpenSnapshotRequest.parser(), OpenSnapshotResponse.parser());
  public static final RpcMethod<FetchSnapshotRequest, PieceHeader> FETCH_SNAPSHOT =
      new RpcMethod<>("storage.fetchSnapshot", FetchSnapshotRequest.parser(), PieceHeader.parser());
  public static final RpcMethod<RelayPieceRequest, PieceHeader> RELAY_PIECE =
      new RpcMethod<>("storage.relayPiece", RelayPieceRequest.parser(), PieceHeader.parser());
  public static final RpcMethod<CloseSnapshotRequest, Empty> CLOSE_SNAPSHOT =
      new RpcMethod<>("storage.closeSnapshot", CloseSnapshotRequest.parser(), Empty.parser());
  public static final RpcMethod<ReadReplicaRequest, Empty> READ_REPLICA =
      new RpcMethod<>("storage.readReplica", ReadReplicaRequest.parser(), Empty.parser());
  public static final RpcMethod<GetChangesRequest, GetChangesResponse> GET_CHANGES =
      new RpcMethod<>(
          "storage.getChanges", GetChangesRequest.parser(), GetChangesResponse.parser());
  public static final RpcMethod<AppendRemainderRequest, AppendRemainderResponse> APPEND_REMAINDER =
      new RpcMethod<>(
              "storage.appendRemainder",
              AppendRemainderRequest.parser(),
              AppendRemainderResponse.parser())
          .toMultiplexed();
  public static final RpcMethod<GetChangesBatch, GetChangesBatchResponse> GET_CHANGES_BATCH =
      new RpcMethod<>(
          "storage.getChangesBatch", GetChangesBatch.parser(), GetChangesBatchResponse.parser());

  public static final RpcMethod<ReadSnapshotsRequest, Empty> READ_SNAPSHOTS =
      new RpcMethod<>("storage.readSnapshots", ReadSnapshotsRequest.parser(), Empty.parser());

  public static final RpcMethod<RestoreBatchRequest, RestoreBatchResponse> RESTORE_BATCH =
      new RpcMethod<>(
          "storage.restoreBatch", RestoreBatchRequest.parser(), RestoreBatchResponse.parser());

  public static final RpcMethod<RestoreRequest, RestoreProgress> RESTORE_REPLICA =
      new RpcMethod<>("storage.restoreReplica", RestoreRequest.parser(), RestoreProgress.parser());
  public static final RpcMethod<Empty, BoolValue> IS_DISK_FULL =
      new RpcMethod<>("storage.isDiskFull", Empty.parser(), BoolValue.parser());
  public static final RpcMethod<InspectReplicasRequest, ReplicaReports> INSPECT_REPLICAS =
      new RpcMethod<>(
          "storage.inspectReplicas", InspectReplicasRequest.parser(), ReplicaReports.parser());

  public static final RpcMethod<ReconcileMemberRequest, ReconcileResponse> RECONCILE_MEMBER =
      new RpcMethod<>(
          "storage.reconcileMember", ReconcileMemberRequest.parser(), ReconcileResponse.parser());

  public static final RpcMethod<AwaitCheckRequest, BoolValue> AWAIT_CHECK =
      new RpcMethod<>("storage.awaitCheck", AwaitCheckRequest.parser(), BoolValue.parser());
  public static final RpcMethod<ChargeBandwidthRequest, BoolValue> CHARGE_BANDWIDTH =
      new RpcMethod<>(
          "storage.chargeBandwidth", ChargeBandwidthRequest.parser(), BoolValue.parser());
  public static final RpcMethod<Empty, Empty> ECHO =
      new RpcMethod<>("storage.echo", Empty.parser(), Empty.parser());

  private PeerMethods() {}
}

package dev.mover.rpc.service;

import com.google.protobuf.Empty;
import com.google.protobuf.StringValue;
import dev.mover.protocol.AccessResponse;
import dev.mover.protocol.BusyCopies;
import dev.mover.protocol.CommandResult;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyIds;
import dev.mover.protocol.CopyRecords;
import dev.mover.protocol.CountSentPiecesRequest;
import dev.mover.protocol.ExecuteBatchRequest;
import dev.mover.protocol.ExecuteBatchResponse;
import dev.mover.protocol.ExportSelection;
import dev.mover.protocol.HandoverRequest;
import dev.mover.protocol.InspectBatchRequest;
import dev.mover.protocol.InspectBatchResponse;
import dev.mover.protocol.InspectRequest;
import dev.mover.protocol.InspectResponse;
import dev.mover.protocol.ListChangedCopiesRequest;
import dev.mover.protocol.ListChangedCopiesResponse;
import dev.mover.protocol.ListCopiesRequest;
import dev.mover.protocol.ListCopiesResponse;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.ReadBackupRequest;
import dev.mover.protocol.ReadBackupResponse;
import dev.mover.protocol.ReadRequest;
import dev.mover.protocol.ReconcileRequest;
import dev.mover.protocol.ReconcileResponse;
import dev.mover.protocol.SentPieces;
import dev.mover.protocol.StorageReport;
import dev.mover.protocol.TransferBatchRequest;
import dev.mover.protocol.TransferBatchResponse;
import dev.mover.protocol.TransferRoundRequest;
import dev.mover.protocol.TransferRoundResponse;
import dev.mover.protocol.WriteRequest;
import dev.mover.rpc.RpcMethod;

/** The calls that a namespace's leader serves; storage_service.proto describes each request. */
public final class StorageMethods {

  /** Proposes any command but Write, Verify and Append. Repeating a command is harmless. */
  public static final RpcMethod<NamespaceCommand, CommandResult> EXECUTE =
      new RpcMethod<>("storage.execute", NamespaceCommand.parser(), CommandResult.parser());

  /** Needs feature level 4. */
  public static final RpcMethod<ExecuteBatchRequest, ExecuteBatchResponse> EXECUTE_BATCH =
      new RpcMethod<>(
          "storage.executeBatch", ExecuteBatchRequest.parser(), ExecuteBatchResponse.parser());

  /** Needs feature level 4, also in the source. Returns when the round has ended. */
  public static final RpcMethod<TransferBatchRequest, TransferBatchResponse> TRANSFER_BATCH =
      new RpcMethod<>(
          "storage.transferBatch", TransferBatchRequest.parser(), TransferBatchResponse.parser());

  /** Reads records linearizably, in the order of the ids. */
  public static final RpcMethod<CopyIds, CopyRecords> GET_COPIES =
      new RpcMethod<>("storage.getCopies", CopyIds.parser(), CopyRecords.parser());

  public static final RpcMethod<ListCopiesRequest, ListCopiesResponse> LIST_COPIES =
      new RpcMethod<>(
          "storage.listCopies", ListCopiesRequest.parser(), ListCopiesResponse.parser());

  /** Linearizable. */
  public static final RpcMethod<ListChangedCopiesRequest, ListChangedCopiesResponse>
      LIST_CHANGED_COPIES =
          new RpcMethod<>(
              "storage.listChangedCopies",
              ListChangedCopiesRequest.parser(),
              ListChangedCopiesResponse.parser());

  /** Needs feature level 4. */
  public static final RpcMethod<Empty, BusyCopies> LIST_BUSY_COPIES =
      new RpcMethod<>("storage.listBusyCopies", Empty.parser(), BusyCopies.parser());

  /** Served by any member. Needs feature level 4. */
  public static final RpcMethod<CountSentPiecesRequest, SentPieces> COUNT_SENT_PIECES =
      new RpcMethod<>(
          "storage.countSentPieces", CountSentPiecesRequest.parser(), SentPieces.parser());

  /** Served by any member: the DELETED old and purged copies whose replica it still has. */
  public static final RpcMethod<ListCopiesRequest, ListCopiesResponse> LIST_PENDING_DELETIONS =
      new RpcMethod<>(
          "storage.listPendingDeletions", ListCopiesRequest.parser(), ListCopiesResponse.parser());

  /** Reads the namespace's backup of the directory linearizably. */
  public static final RpcMethod<ReadBackupRequest, ReadBackupResponse> READ_BACKUP =
      new RpcMethod<>(
          "storage.readBackup", ReadBackupRequest.parser(), ReadBackupResponse.parser());

  public static final RpcMethod<TransferRoundRequest, TransferRoundResponse> TRANSFER_ROUND =
      new RpcMethod<>(
          "storage.catchUp", TransferRoundRequest.parser(), TransferRoundResponse.parser());
  public static final RpcMethod<InspectRequest, InspectResponse> INSPECT =
      new RpcMethod<>("storage.inspect", InspectRequest.parser(), InspectResponse.parser());

  /** Needs feature level 4. */
  public static final RpcMethod<InspectBatchRequest, InspectBatchResponse> INSPECT_BATCH =
      new RpcMethod<>(
          "storage.inspectBatch", InspectBatchRequest.parser(), InspectBatchResponse.parser());

  /**
   * Needs feature level 4. Takes Quarantines, or Reclaims whose current copies are in one upgraded
   * namespace. A command without a result needs a call of its own.
   */
  public static final RpcMethod<ExecuteBatchRequest, ExecuteBatchResponse> RECLAIM_BATCH =
      new RpcMethod<>(
          "storage.reclaimBatch", ExecuteBatchRequest.parser(), ExecuteBatchResponse.parser());

  public static final RpcMethod<ReconcileRequest, ReconcileResponse> RECONCILE =
      new RpcMethod<>("storage.reconcile", ReconcileRequest.parser(), ReconcileResponse.parser());

  /** Served by any member. */
  public static final RpcMethod<Empty, StorageReport> GET_STATUS =
      new RpcMethod<>("storage.getStatus", Empty.parser(), StorageReport.parser());

  /**
   * Served by any member. If it belongs to the given incarnation, which the directory is removing,
   * it stops and deletes its log, payloads and checkpoint.
   */
  public static final RpcMethod<StringValue, Empty> ERASE_LOG =
      new RpcMethod<>("storage.eraseLog", StringValue.parser(), Empty.parser());

  /** Sent to the leader. Refused as INVALID unless the target is healthy and has caught up. */
  public static final RpcMethod<HandoverRequest, Empty> HAND_OVER_LEADERSHIP =
      new RpcMethod<>("storage.handOverLeadership", HandoverRequest.parser(), Empty.parser());

  /** Has a request body. */
  public static final RpcMethod<WriteRequest, AccessResponse> WRITE =
      new RpcMethod<>("storage.write", WriteRequest.parser(), AccessResponse.parser());

  /** Has a request body, and a response body if the status is OK. */
  public static final RpcMethod<ReadRequest, AccessResponse> READ =
      new RpcMethod<>("storage.read", ReadRequest.parser(), AccessResponse.parser()).toReadOnly();

  /**
   * Served by any member, for its own replica. The body is length-delimited DivergedEntry messages.
   */
  public static final RpcMethod<CopyId, Empty> LIST_DIVERGED =
      new RpcMethod<>("storage.listDiverged", CopyId.parser(), Empty.parser());

  /** Served by any member, for its own replica. The kind of resource encodes the body. */
  public static final RpcMethod<CopyId, Empty> EXPORT_DIVERGED =
      new RpcMethod<>("storage.exportDiverged", CopyId.parser(), Empty.parser());

  /** Like {@link #EXPORT_DIVERGED}. Needs release 0.4.0. */
  public static final RpcMethod<ExportSelection, Empty> EXPORT_DIVERGED_SELECTION =
      new RpcMethod<>("storage.exportDivergedSelection", ExportSelection.parser(), Empty.parser());

  private StorageMethods() {}
}

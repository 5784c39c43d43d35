package dev.mover.storage.peer;

import dev.mover.protocol.CommandResult;
import dev.mover.protocol.CopyIds;
import dev.mover.protocol.CopyRecords;
import dev.mover.protocol.ExecuteBatchRequest;
import dev.mover.protocol.ExecuteBatchResponse;
import dev.mover.protocol.InspectRequest;
import dev.mover.protocol.InspectResponse;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.TransferBatchRequest;
import dev.mover.protocol.TransferBatchResponse;
import dev.mover.protocol.TransferRoundRequest;
import dev.mover.protocol.TransferRoundResponse;
import dev.mover.rpc.server.HandlerPool;
import dev.mover.rpc.server.RpcServer;
import dev.mover.protocol.InspectBatchRequest;
import dev.mover.protocol.InspectBatchResponse;
import dev.mover.rpc.service.StorageMethods;

/**
 * Registers the methods that a coordinator calls for each copy. A drain has thousands of such calls
 * in progress, which share one connection. Each kind of wait has its own threads, so that no
 * transfer or inspection delays a cutover.
 */
public final class StepDispatcher {
  private static final HandlerPool.Limits COMMIT_LIMITS = new HandlerPool.Limits(256, 64, 32_768);
  private static final HandlerPool.Limits BULK_LIMITS = new HandlerPool.Limits(1_024, 64, 32_768);

  private static final HandlerPool.Limits SWEEP_LIMITS = new HandlerPool.Limits(8_192, 64, 32_768);

  private final RpcServer server;
  private final HandlerPool commitPool = new HandlerPool(COMMIT_LIMITS);

  /** A Seal or an Activate waits for these calls, in either direction between two namespaces. */
  private final HandlerPool remainderPool = new HandlerPool(COMMIT_LIMITS);

  private final HandlerPool transferPool = new HandlerPool(BULK_LIMITS);
  private final HandlerPool inspectionPool = HandlerPool.createVirtualPool(SWEEP_LIMITS);

  /** A Reclaim waits for another namespace's inspection, and that namespace's for this one's. */
  private final HandlerPool reclaimPool = HandlerPool.createVirtualPool(SWEEP_LIMITS);

  public StepDispatcher(RpcServer server) {
    this.server = server;
  }

  public void registerExecute(RpcServer.Handler<NamespaceCommand, CommandResult> handler) {
    server.registerPooled(
        StorageMethods.EXECUTE,
        command ->
            command.hasQuarantine() || command.hasReclaim() || command.hasRecover()
                ? reclaimPool
                : commitPool,
        command -> command.getCopy().getResourceId(),
        handler);
  }

  public void registerExecuteBatch(
      RpcServer.Handler<ExecuteBatchRequest, ExecuteBatchResponse> handler) {
    server.registerPooled(
        StorageMethods.EXECUTE_BATCH,
        _ -> commitPool,
        batch ->
            batch.getCommandsCount() == 0 ? "" : batch.getCommands(0).getCopy().getResourceId(),
        handler);
  }

  public void registerTransferBatch(
      RpcServer.Handler<TransferBatchRequest, TransferBatchResponse> handler) {
    server.registerPooled(
        StorageMethods.TRANSFER_BATCH,
        _ -> transferPool,
        batch -> batch.getCopiesCount() == 0 ? "" : batch.getCopies(0).getResourceId(),
        handler);
  }

  public void registerAppendRemainder(
      RpcServer.Handler<AppendRemainderRequest, AppendRemainderResponse> handler) {
    server.registerPooled(
        PeerMethods.APPEND_REMAINDER,
        _ -> remainderPool,
        request -> request.getCopy().getResourceId(),
        handler);
  }

  public void registerGetCopies(RpcServer.Handler<CopyIds, CopyRecords> handler) {
    server.registerPooled(
        StorageMethods.GET_COPIES,
        _ -> commitPool,
        ids -> ids.getIdsCount() == 0 ? "" : ids.getIds(0).getResourceId(),
        handler);
  }

  public void registerTransferRound(
      RpcServer.Handler<TransferRoundRequest, TransferRoundResponse> handler) {
    server.registerPooled(
        StorageMethods.TRANSFER_ROUND,
        _ -> transferPool,
        request -> request.getCopy().getResourceId(),
        handler);
  }

  public void registerReclaimBatch(
      RpcServer.Handler<ExecuteBatchRequest, ExecuteBatchResponse> handler) {
    server.registerPooled(
        StorageMethods.RECLAIM_BATCH,
        _ -> reclaimPool,
        batch ->
            batch.getCommandsCount() == 0 ? "" : batch.getCommands(0).getCopy().getResourceId(),
        handler);
  }

  public void registerInspectBatch(
      RpcServer.Handler<InspectBatchRequest, InspectBatchResponse> handler) {
    server.registerPooled(
        StorageMethods.INSPECT_BATCH,
        _ -> inspectionPool,
        batch ->
            batch.getRequestsCount() == 0 ? "" : batch.getRequests(0).getCopy().getResourceId(),
        handler);
  }

  public void registerInspect(RpcServer.Handler<InspectRequest, InspectResponse> handler) {
    server.registerPooled(
        StorageMethods.INSPECT,
        _ -> inspectionPool,
        request -> request.getCopy().getResourceId(),
        handler);
  }
}

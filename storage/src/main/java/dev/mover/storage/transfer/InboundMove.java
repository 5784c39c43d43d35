package dev.mover.storage.transfer;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.protocol.CatchUpRequest;
import dev.mover.protocol.CatchUpResponse;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.namespace.Copies;
import dev.mover.rpc.GroupClient;
import dev.mover.rpc.RpcException;
import dev.mover.storage.peer.GetChangesRequest;
import dev.mover.storage.peer.GetChangesResponse;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.peer.PeerMethods;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The state that the destination's leader keeps for one move between rounds. Losing it is harmless.
 */
final class InboundMove {
  private final GroupClient sourceClient;
  private final GetChangesRequest changesRequest;
  private final Convergence convergence = new Convergence();
  private final AtomicLong transferredBytes = new AtomicLong();
  private volatile CatchUpRequest request;
  private volatile long totalBytes;

  InboundMove(CopyRecord record, GroupClient sourceClient, CatchUpRequest request) {
    this.sourceClient = sourceClient;
    this.request = request;
    this.changesRequest =
        GetChangesRequest.newBuilder()
            .setCopy(Copies.getPredecessorId(record))
            .setMoveEpoch(record.getId().getEpoch())
            .build();
  }

  /** Asks the source for its version and size, and renews the limit on its writers. */
  @CanIgnoreReturnValue
  GetChangesResponse fetchSourceState() throws RpcException {
    return fetchChanges(-1, false);
  }

  GetChangesResponse fetchChanges(long baseVersion, boolean includeReceipts) throws RpcException {
    GetChangesResponse response =
        sourceClient.call(
            PeerMethods.GET_CHANGES,
            changesRequest.toBuilder()
                .setBaseVersion(baseVersion)
                .setIncludeReceipts(includeReceipts)
                .setGateTimeoutMillis(request.getGateTimeoutMillis())
                .setWriterLimitBytesPerSecond(convergence.getWriterLimitBytesPerSecond())
                .build(),
            NamespaceGroup.CALL_TIMEOUT);
    totalBytes = response.getSizeBytes();
    return response;
  }

  Convergence getConvergence() {
    return convergence;
  }

  /** Returns the coordinator's latest request. */
  CatchUpRequest getRequest() {
    return request;
  }

  void setRequest(CatchUpRequest latestRequest) {
    request = latestRequest;
  }

  long getTransferredBytes() {
    return transferredBytes.get();
  }

  void addTransferredBytes(long byteCount) {
    transferredBytes.addAndGet(byteCount);
  }

  CatchUpResponse.Builder createResponse() {
    return CatchUpResponse.newBuilder()
        .setTransferredBytes(transferredBytes.get())
        .setTotalBytes(totalBytes)
        .setWriterLimitBytesPerSecond(convergence.getWriterLimitBytesPerSecond());
  }
}

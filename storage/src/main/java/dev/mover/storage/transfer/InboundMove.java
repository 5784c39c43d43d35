package dev.mover.storage.transfer;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.GetChangesResponse;
import dev.mover.protocol.TransferRoundRequest;
import dev.mover.protocol.TransferRoundResponse;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.transfer.Convergence;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.client.GroupClient;
import dev.mover.storage.peer.BandwidthLimit;
import dev.mover.storage.peer.GetChangesRequest;
import dev.mover.storage.peer.GetChangesRequest.ForkRead;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.peer.PeerMethods;

/**
 * The state that the destination's leader keeps for one move between rounds. Losing it is harmless.
 */
final class InboundMove {
  /** The changes of a larger copy could delay the cutovers that share its connection. */
  private static final long MAX_MULTIPLEXED_BYTES = 1 << 20;

  private final GroupClient sourceClient;
  private final String sourceNamespace;
  private final GetChangesRequest changesRequest;
  private final Convergence convergence = new Convergence();
  private volatile TransferRoundRequest request;
  private volatile long totalBytes;
  private volatile long forkVersion;
  private volatile String primary = "";

  InboundMove(CopyRecord record, GroupClient sourceClient, TransferRoundRequest request) {
    boolean isFork = record.hasForkPoint();
    sourceNamespace =
        isFork ? request.getForkSourceNamespace() : record.getPredecessor().getNamespace();
    this.sourceClient = sourceClient;
    this.request = request;
    this.changesRequest =
        GetChangesRequest.newBuilder()
            .setCopy(isFork ? request.getForkSource() : Copies.getPredecessorId(record))
            .setMoveEpoch(record.getId().getEpoch())
            .setForkRead(isFork ? ForkRead.CONTINUE : ForkRead.NO_FORK)
            .build();
  }

  CopyId getSourceCopy() {
    return changesRequest.getCopy();
  }

  String getSourceNamespace() {
    return sourceNamespace;
  }

  /** Makes {@link #fetchSourceState} include every write that was acknowledged before this call. */
  void beginFork() throws RpcException {
    forkVersion =
        callSource(createStateRequest().toBuilder().setForkRead(ForkRead.BEGIN).build())
            .getVersion();
  }

  /** Asks the source for its version and size, and renews the limit on its writers. */
  @CanIgnoreReturnValue
  GetChangesResponse fetchSourceState() throws RpcException {
    GetChangesResponse source = callSource(createStateRequest());
    // A deposed leader may answer with an earlier version.
    return source.toBuilder().setVersion(Math.max(source.getVersion(), forkVersion)).build();
  }

  GetChangesResponse fetchChanges(long baseVersion, boolean includeReceipts, boolean isPaused)
      throws RpcException {
    return callSource(createChangesRequest(baseVersion, includeReceipts, isPaused));
  }

  GetChangesRequest createStateRequest() {
    return createChangesRequest(-1, /* includeReceipts= */ false, /* isPaused= */ false);
  }

  GetChangesRequest createChangesRequest(
      long baseVersion, boolean includeReceipts, boolean isPaused) {
    return changesRequest.toBuilder()
        .setBaseVersion(baseVersion)
        .setIncludeReceipts(includeReceipts)
        .setWriterLimitBytesPerSecond(convergence.getWriterLimitBytesPerSecond())
        .setBandwidthLimit(getBandwidthLimit())
        .setIsPaused(isPaused)
        .build();
  }

  void acceptChanges(GetChangesResponse response) {
    if (!response.getDeferred()) {
      totalBytes = response.getSizeBytes();
    }
  }

  private GetChangesResponse callSource(GetChangesRequest call) throws RpcException {
    GetChangesResponse response =
        sourceClient.call(
            request.getSourceIsUpgraded() && totalBytes < MAX_MULTIPLEXED_BYTES
                ? PeerMethods.GET_CHANGES.toMultiplexed()
                : PeerMethods.GET_CHANGES,
            call,
            NamespaceGroup.CALL_TIMEOUT);
    acceptChanges(response);
    return response;
  }

  /** Returns the address of the primary of the latest bulk copy, or "". */
  String getPrimary() {
    return primary;
  }

  void setPrimary(String address) {
    primary = address;
  }

  Convergence getConvergence() {
    return convergence;
  }

  /** Returns the coordinator's latest request. */
  TransferRoundRequest getRequest() {
    return request;
  }

  void setRequest(TransferRoundRequest latestRequest) {
    long previousLimit = request.getGroupMaxBytesPerSecond();
    long limit = latestRequest.getGroupMaxBytesPerSecond();
    if (previousLimit > 0 && (limit == 0 || limit > previousLimit)) {
      convergence.recordRaisedBandwidth();
    }
    request = latestRequest;
  }

  BandwidthLimit getBandwidthLimit() {
    TransferRoundRequest latest = request;
    return BandwidthLimit.newBuilder()
        .setGroup(latest.getBandwidthGroup())
        .setSourceNamespace(sourceNamespace)
        .setBytesPerSecond(latest.getGroupMaxBytesPerSecond())
        .build();
  }

  TransferRoundResponse.Builder createResponse() {
    return TransferRoundResponse.newBuilder()
        .setTransferredBytes(convergence.getTransferredBytes())
        .setLaggingBytes(convergence.getLaggingBytes())
        .setCannotConverge(convergence.cannotConverge(System.nanoTime()))
        .setTotalBytes(totalBytes)
        .setWriterLimitBytesPerSecond(convergence.getWriterLimitBytesPerSecond());
  }
}

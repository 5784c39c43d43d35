package dev.mover.storage.transfer;

import com.google.protobuf.ByteString;
import dev.mover.protocol.ChangeRange;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.GetChangesResponse;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.namespace.Remainders;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.service.NamespaceLocator;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.storage.peer.AppendRemainderRequest;
import dev.mover.storage.peer.AppendRemainderResponse;
import dev.mover.storage.peer.BandwidthLimit;
import dev.mover.storage.peer.GetChangesRequest;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.peer.PeerMethods;
import dev.mover.storage.replica.DiskSpace;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaHandle;
import dev.mover.storage.replica.ReplicaSet;
import dev.mover.storage.replica.ReplicaUnavailableException;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.VersionedDigest;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;

/** Appends the changes that a {@link SealService} sends or stores, on the destination's leader. */
public final class RemainderService {
  /**
   * The source sends the remainder before its Seal commits, so that Append is usually in flight.
   */
  private static final Duration APPEND_TIMEOUT = Duration.ofMillis(100);

  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(2);

  private final NamespaceGroup group;
  private final ReplicaSet replicas;
  private final NamespaceLocator namespaces;
  private final DiskSpace diskSpace;
  private final Function<CopyId, BandwidthLimit> bandwidthLimits;

  public RemainderService(
      NamespaceGroup group,
      ReplicaSet replicas,
      NamespaceLocator namespaces,
      DiskSpace diskSpace,
      Function<CopyId, BandwidthLimit> bandwidthLimits) {
    this.group = group;
    this.replicas = replicas;
    this.namespaces = namespaces;
    this.diskSpace = diskSpace;
    this.bandwidthLimits = bandwidthLimits;
  }

  public AppendRemainderResponse handleAppend(AppendRemainderRequest request) throws IOException {
    group.checkLeader();
    if (!request.getPrecedesSeal()) {
      Failpoints.reach("storage.receiveRemainder", request.getCopy().getResourceId());
    }
    dev.mover.runtime.Trace.begin(request.getCopy().getResourceId(), "d.appendIn");
Replica replica = replicas.findReplica(request.getCopy()).orElse(null);
    if (replica == null
        || (request.getPrecedesSeal() && !diskSpace.getGroupSpace().acceptsContent())) {
      return AppendRemainderResponse.getDefaultInstance();
    }
    appendChanges(replica, request.getRange());
dev.mover.runtime.Trace.add(request.getCopy().getResourceId(), "d.appended");
    CopyRecord record = replica.getRecord();
    return AppendRemainderResponse.newBuilder()
        .setRecord(record)
        .setBandwidthLimit(bandwidthLimits.apply(request.getCopy()))
        .setIsReady(
            request.getPrecedesSeal()
                && Copies.isVerified(record)
                && record.getVersion() >= Remainders.getEndVersion(request.getRange())
                && !differsFromRecord(replica, record))
        .build();
  }

  /**
   * Brings the copy of {@code activation} to its sealed version. Throws if this member's replica
   * then lacks the sealed digest; the source keeps its copy while the replica is repaired.
   */
  public void prepareActivation(NamespaceCommand.Builder activation)
      throws IOException, InterruptedException {
    Replica replica = replicas.findReplica(activation.getCopy()).orElse(null);
    if (replica == null) {
      return;
    }
    dev.mover.runtime.Trace.add(activation.getCopy().getResourceId(), "d.activateIn");
NamespaceCommand.Activate activate = activation.getActivate();
    CopyRecord record =
        replica.awaitRecord(latest -> !Remainders.isLacking(latest, activate), APPEND_TIMEOUT);
    if (Remainders.isLacking(record, activate)) {
      appendChanges(replica, fetchChanges(record).getRange());
      record = replica.getRecord();
    }
    // A restored replica that is still closed has been checked, and opening it would cost a drain.
    boolean isKnownToMatch =
        replica
            .findKnownDigest()
            .map(known -> known.digest().toBytes().equals(activate.getDigest()))
            .orElse(
                replica.getFlushedVersion() >= record.getVersion() && replica.getFault().isEmpty());
    dev.mover.runtime.Trace.add(activation.getCopy().getResourceId(), "d.activateReady");
if (Copies.isVerified(record) && !isKnownToMatch && differsFromRecord(replica, record)) {
      String message =
          "the digest of copy %s differs from the source's at version %d"
              .formatted(Copies.formatId(record.getId()), record.getVersion());
      replica.reportDamage(new CorruptCopyException(message));
      throw new RpcException(RpcException.Status.UNAVAILABLE, message);
    }
  }

  private GetChangesResponse fetchChanges(CopyRecord record) throws RpcException {
    GetChangesRequest request =
        GetChangesRequest.newBuilder()
            .setCopy(Copies.getPredecessorId(record))
            .setMoveEpoch(record.getId().getEpoch())
            .setBaseVersion(record.getVersion())
            .build();
    try {
      return namespaces
          .getClient(record.getPredecessor().getNamespace())
          .call(PeerMethods.GET_CHANGES, request, FETCH_TIMEOUT);
    } catch (RpcException e) {
      // The source's status and leader hint would mislead the sender of the Activate.
      throw new RpcException(
          RpcException.Status.UNAVAILABLE,
          "cannot fetch the remainder from the sealed source: " + e.getMessage(),
          e);
    }
  }

  private void appendChanges(Replica replica, ChangeRange range) throws IOException {
    Optional<NamespaceCommand> append = Remainders.createAppend(replica.getRecord(), range);
    if (append.isPresent()) {
      var _ = group.propose(append.get().toBuilder());
    }
  }

  /** A replica that is incomplete differs from nothing, because a verified member repairs it. */
  private static boolean differsFromRecord(Replica replica, CopyRecord record) {
    if (replica.getFlushedVersion() < 0) {
      return false;
    }
    try (ReplicaHandle handle = replica.acquireHandle()) {
      VersionedDigest state = handle.getStore().getVersionedDigest();
      ByteString digest = state.digest().toBytes();
      return state.version() == record.getVersion() && !digest.equals(record.getDigest());
    } catch (ReplicaUnavailableException _) {
      return false;
    }
  }
}

package dev.mover.storage.reclaim;

import dev.mover.protocol.CopyState;
import dev.mover.protocol.InspectRequest;
import dev.mover.protocol.InspectResponse;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.ReplicaReport;
import dev.mover.protocol.namespace.Copies;
import dev.mover.rpc.RpcException;
import dev.mover.runtime.Failpoints;
import dev.mover.storage.peer.InspectReplicaRequest;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.peer.PeerMethods;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaFault;
import dev.mover.storage.replica.ReplicaLease;
import dev.mover.storage.replica.ReplicaSet;
import dev.mover.storage.replica.ReplicaUnavailableException;
import dev.mover.storage.spi.CopyStore;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.VersionedDigest;
import dev.mover.storage.state.NamespaceState;
import dev.mover.storage.transfer.ReplicaRepairer;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Optional;

/** Collects what each member finds in the files of a copy. */
public final class InspectionService {
  private final NamespaceGroup group;
  private final NamespaceState state;
  private final ReplicaSet replicas;

  public InspectionService(NamespaceGroup group, NamespaceState state, ReplicaSet replicas) {
    this.group = group;
    this.state = state;
    this.replicas = replicas;
  }

  /** Runs on the leader. Each member first applies everything committed before the call. */
  public InspectResponse inspectCopy(InspectRequest request) throws IOException {
    InspectReplicaRequest memberRequest =
        InspectReplicaRequest.newBuilder()
            .setRequest(request)
            .setMinimumIndex(group.getLog().awaitReadIndex())
            .build();
    InspectResponse.Builder response =
        InspectResponse.newBuilder().setRecord(state.getRecords().getRecord(request.getCopy()));
    NamespaceGroup.startCalls(
            group.getStatus().members(), member -> requestReport(member, memberRequest))
        .forEach(report -> response.addReports(report.join()));
    return response.build();
  }

  /** Runs on each member. */
  public ReplicaReport inspectReplica(InspectReplicaRequest request) throws IOException {
    group.checkReady();
    group.getLog().awaitApplied(request.getMinimumIndex(), NamespaceGroup.CALL_TIMEOUT);
    ReplicaReport.Builder report = ReplicaReport.newBuilder().setNodeId(group.getNodeId());
    Replica replica = replicas.findReplica(request.getRequest().getCopy()).orElse(null);
    if (replica == null || replica.getRecord().getState() == CopyState.DELETED) {
      return report.setCondition(ReplicaReport.Condition.MISSING).build();
    }
    try {
      replicas.relocateReplica(replica);
      readReplica(replica, request.getRequest().getDepth(), report);
    } catch (CorruptCopyException | ReplicaUnavailableException e) {
      report.setCondition(classifyFailure(replica)).setDetail(String.valueOf(e.getMessage()));
    }
    if (replica.getRecord().getState() == CopyState.DIVERGED
        && request.getRequest().getDepth() != InspectRequest.Depth.LOCATION
        && Files.isDirectory(replica.getPath())) {
      report.setFingerprint(DivergenceService.computeFingerprint(replica));
    }
    return report.setPath(replica.getPath().toAbsolutePath().toString()).build();
  }

  private static void readReplica(
      Replica replica, InspectRequest.Depth depth, ReplicaReport.Builder report)
      throws IOException {
    try (ReplicaLease lease = replica.acquireLease()) {
      CopyStore store = lease.getStore();
      VersionedDigest storeState = store.getVersionedDigest();
      // The log holds a current copy's unflushed changes, so a check of its files needs no flush.
      if (depth == InspectRequest.Depth.LOCATION
          || !Copies.isCurrent(replica.getRecord())
          || replica.getFlushedVersion() < 0) {
        replica.flush();
      }
      report
          .setVersion(storeState.version())
          .setDigest(storeState.digest().toBytes())
          .setSizeBytes(store.getSizeBytes());
      if (depth != InspectRequest.Depth.LOCATION) {
        Failpoints.reach("storage.verifyReplica");
        store.verify(depth == InspectRequest.Depth.CONTENT);
      }
      report.setCondition(ReplicaReport.Condition.INTACT);
    } catch (IOException e) {
      throw replica.reportReadFailure(e);
    }
  }

  /** A replica that is about to be repaired has nothing final to report. */
  private static ReplicaReport.Condition classifyFailure(Replica replica) {
    Optional<ReplicaFault> fault = replica.getFault();
    if (fault.isEmpty()
        || (replica.getRecord().hasSuccessor() && ReplicaRepairer.needsRepair(replica))) {
      return ReplicaReport.Condition.UNREACHABLE;
    }
    return fault.get().isCorruption() && Files.exists(replica.getPath())
        ? ReplicaReport.Condition.MODIFIED
        : ReplicaReport.Condition.MISSING;
  }

  private ReplicaReport requestReport(NodeAddress member, InspectReplicaRequest request) {
    try {
      return group
          .getClient()
          .call(
              member.getAddress(),
              PeerMethods.INSPECT_REPLICA,
              request,
              NamespaceGroup.BULK_CALL_TIMEOUT);
    } catch (RpcException e) {
      return ReplicaReport.newBuilder()
          .setNodeId(member.getNodeId())
          .setCondition(ReplicaReport.Condition.UNREACHABLE)
          .setDetail(String.valueOf(e.getMessage()))
          .build();
    }
  }
}

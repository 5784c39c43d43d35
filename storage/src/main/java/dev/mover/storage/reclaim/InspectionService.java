package dev.mover.storage.reclaim;

import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.InspectRequest;
import dev.mover.protocol.ReplicaReport;
import dev.mover.protocol.namespace.Copies;
import dev.mover.runtime.Failpoints;
import dev.mover.storage.peer.InspectReplicaRequest;
import dev.mover.storage.peer.InspectReplicasRequest;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.peer.ReplicaReports;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaFault;
import dev.mover.storage.replica.ReplicaHandle;
import dev.mover.storage.replica.ReplicaSet;
import dev.mover.storage.replica.ReplicaUnavailableException;
import dev.mover.storage.spi.CopyStore;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.VersionedDigest;
import dev.mover.storage.transfer.ReplicaRepairer;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Optional;

/** Reports what this member finds in the files of a copy. */
public final class InspectionService {
  private final NamespaceGroup group;

  private final ReplicaSet replicas;

  public InspectionService(NamespaceGroup group, ReplicaSet replicas) {
    this.group = group;

    this.replicas = replicas;
  }

  /** Inspects one replica after another. A failure affects only that replica's report. */
  public ReplicaReports inspectReplicas(InspectReplicasRequest batch) throws IOException {
    ReplicaReports.Builder reports = ReplicaReports.newBuilder();
    for (InspectReplicaRequest request : batch.getRequestsList()) {
      awaitApplied(request);
      try {
        reports.addReports(createReport(request));
      } catch (IOException e) {
        reports.addReports(reportFailure(group.getNodeId(), e));
      }
    }
    return reports.build();
  }

  static ReplicaReport reportFailure(String nodeId, IOException failure) {
    return ReplicaReport.newBuilder()
        .setNodeId(nodeId)
        .setCondition(ReplicaReport.Condition.UNREACHABLE)
        .setDetail(String.valueOf(failure.getMessage()))
        .build();
  }

  private void awaitApplied(InspectReplicaRequest request) throws IOException {
    group.checkReady();
    group.getLog().awaitApplied(request.getMinimumIndex(), NamespaceGroup.CALL_TIMEOUT);
  }

  private ReplicaReport createReport(InspectReplicaRequest request) throws IOException {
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
    try (ReplicaHandle handle = replica.acquireHandle()) {
      CopyStore store = handle.getStore();
      VersionedDigest storeState = store.getVersionedDigest();
      if (depth == InspectRequest.Depth.LOCATION || !canVerifyUnflushed(replica)) {
        replica.flush();
      }
      report
          .setVersion(storeState.version())
          .setDigest(storeState.digest().toBytes())
          .setSizeBytes(store.getSizeBytes());
      if (depth != InspectRequest.Depth.LOCATION) {
        Failpoints.reach("storage.verifyReplica");
        store.verify(depth == InspectRequest.Depth.CONTENT);
        if (replica.getRecord().hasSuccessor()) {
          store.verifyOverwrittenData();
        }
      }
      report.setCondition(ReplicaReport.Condition.INTACT);
    } catch (IOException e) {
      throw replica.reportReadFailure(e);
    }
  }

  /** The files are compared with their flushed version; the log holds the changes after it. */
  private static boolean canVerifyUnflushed(Replica replica) {
    CopyRecord record = replica.getRecord();
    return Copies.isCurrent(record)
        ? replica.getFlushedVersion() >= 0
        : record.getState() == CopyState.QUARANTINED && replica.canDeferFlush();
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
}

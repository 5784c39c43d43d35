package dev.mover.storage.reclaim;

import dev.mover.protocol.CopyId;
import dev.mover.protocol.InspectRequest;
import dev.mover.protocol.ReplicaReport;
import dev.mover.rpc.server.HandlerPool;
import dev.mover.rpc.server.RpcServer;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.storage.peer.InspectReplicaRequest;
import dev.mover.storage.peer.InspectReplicaRequest.Walk;
import dev.mover.storage.peer.InspectReplicasRequest;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.peer.PeerMethods;
import dev.mover.storage.peer.ReplicaReports;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import dev.mover.runtime.background.BackgroundScheduler.DiskOperation;
import java.util.Optional;

/** Answers a leader's requests for this member's reports. */
public final class ReportService {
  /** A call holds its thread for a whole check, so a queue would let large copies delay others. */
  private static final HandlerPool.Limits HANDLER_LIMITS =
      new HandlerPool.Limits(4_096, 64, 32_768);

  private final NamespaceGroup group;
  private final InspectionService inspector;
  private final ReplicaReclaimer reclaimer;
  private final DiskTasks diskTasks;

  public ReportService(
      NamespaceGroup group,
      InspectionService inspector,
      ReplicaReclaimer reclaimer,
      DiskTasks diskTasks) {
    this.diskTasks = diskTasks;
    this.group = group;
    this.inspector = inspector;
    this.reclaimer = reclaimer;
  }

  public void registerMethods(RpcServer server) {
    HandlerPool pool = new HandlerPool(HANDLER_LIMITS);
    server.registerPooled(
        PeerMethods.INSPECT_REPLICAS,
        _ -> pool,
        batch ->
            batch.getRequestsCount() == 0
                ? ""
                : batch.getRequests(0).getRequest().getCopy().getResourceId(),
        this::inspectReplicas);
  }

  /**
   * Inspects the replicas concurrently. A failure or a stall affects only that replica's report. A
   * DELETED copy is MISSING only once its files are unlinked.
   */
  public ReplicaReports inspectReplicas(InspectReplicasRequest batch) throws IOException {
    group.checkReady();
    List<CopyId> ids = new ArrayList<>();
    for (InspectReplicaRequest request : batch.getRequestsList()) {
      group.getLog().awaitApplied(request.getMinimumIndex(), NamespaceGroup.CALL_TIMEOUT);
      ids.add(request.getRequest().getCopy());
    }
    reclaimer.finishDeletions(ids);
    List<DiskTasks.Task<ReplicaReport>> tasks = new ArrayList<>();
    for (InspectReplicaRequest request : batch.getRequestsList()) {
      CopyId id = request.getRequest().getCopy();
      // The leader sends a large copy alone.
      tasks.add(
          ids.size() == 1
              ? diskTasks.startTask(id, () -> createReport(request))
              : diskTasks.queueSmallTask(id, () -> createReport(request)));
    }
    ReplicaReports.Builder reports = ReplicaReports.newBuilder();
    for (DiskTasks.Task<ReplicaReport> task : tasks) {
      try {
        reports.addReports(task.awaitResult());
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

  private ReplicaReport createReport(InspectReplicaRequest memberRequest) throws IOException {
    InspectRequest request = memberRequest.getRequest();
    Optional<ReplicaReport> pending = reclaimer.reportPendingDeletion(request.getCopy());
    if (pending.isPresent()) {
      return pending.get();
    }
    Walk walk = memberRequest.getWalk();
    DiskOperation<ReplicaReport> inspection = () -> inspector.inspectReplica(request, walk);
    if (!inspector.readsFiles(request, walk)) {
      return inspection.runOperation();
    }
    return inspector.isOldCopy(request.getCopy())
        ? BackgroundScheduler.PROCESS.runOldCopyRead(inspection)
        : BackgroundScheduler.PROCESS.runReclaimRead(inspection);
  }
}

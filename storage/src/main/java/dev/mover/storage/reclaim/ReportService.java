package dev.mover.storage.reclaim;

import dev.mover.protocol.CopyId;
import dev.mover.protocol.InspectRequest;
import dev.mover.protocol.ReplicaReport;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.storage.peer.InspectReplicaRequest;
import dev.mover.storage.peer.InspectReplicasRequest;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.peer.ReplicaReports;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Answers a leader's requests for this member's reports. */
public final class ReportService {
  /** An inspection mostly waits for the disk, and the whole batch waits for the last one. */
  private static final int CONCURRENCY = 16;

  private final NamespaceGroup group;
  private final InspectionService inspector;
  private final ReplicaReclaimer reclaimer;

  public ReportService(
      NamespaceGroup group, InspectionService inspector, ReplicaReclaimer reclaimer) {
    this.group = group;
    this.inspector = inspector;
    this.reclaimer = reclaimer;
  }

  /**
   * Inspects the replicas concurrently. A failure affects only that replica's report. A DELETED
   * copy is MISSING only once its files are unlinked.
   */
  public ReplicaReports inspectReplicas(InspectReplicasRequest batch) throws IOException {
    group.checkReady();
    List<CopyId> ids = new ArrayList<>();
    for (InspectReplicaRequest request : batch.getRequestsList()) {
      group.getLog().awaitApplied(request.getMinimumIndex(), NamespaceGroup.CALL_TIMEOUT);
      ids.add(request.getRequest().getCopy());
    }
    reclaimer.finishDeletions(ids);
    ReplicaReport[] reports = new ReplicaReport[ids.size()];
    ParallelTasks.runAll(
        IntStream.range(0, reports.length).boxed().toList(),
        CONCURRENCY,
        index -> reports[index] = createReport(batch.getRequests(index)));
    return ReplicaReports.newBuilder().addAllReports(List.of(reports)).build();
  }

  static ReplicaReport reportFailure(String nodeId, IOException failure) {
    return ReplicaReport.newBuilder()
        .setNodeId(nodeId)
        .setCondition(ReplicaReport.Condition.UNREACHABLE)
        .setDetail(String.valueOf(failure.getMessage()))
        .build();
  }

  private ReplicaReport createReport(InspectReplicaRequest memberRequest) {
    InspectRequest request = memberRequest.getRequest();
    try {
      Optional<ReplicaReport> pending = reclaimer.reportPendingDeletion(request.getCopy());
      return pending.isPresent()
          ? pending.get()
          : inspector.inspectReplica(request, memberRequest.getWalk());
    } catch (IOException e) {
      return reportFailure(group.getNodeId(), e);
    }
  }
}

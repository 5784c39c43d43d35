package dev.mover.storage.reclaim;

import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.InspectRequest;
import dev.mover.protocol.InspectResponse;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.ReplicaReport;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.namespace.ReclaimRules;
import dev.mover.rpc.RpcException;
import dev.mover.runtime.concurrent.RequestBatcher;
import dev.mover.storage.peer.InspectReplicaRequest.Walk;
import dev.mover.storage.peer.InspectReplicasRequest;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.peer.PeerMethods;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaSet;
import dev.mover.storage.state.NamespaceState;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Collects every member's report about a copy. Runs on the leader. A sweep's inspections of small
 * copies share one call to each member.
 */
public final class ReportCollector {
  private static final long MAX_BATCHED_BYTES = 4 << 20;
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(25);

  /** Each batch costs a member two commits of its file system's journal. */
  private static final Duration DELETION_INTERVAL = Duration.ofMillis(100);

  private static final int MAX_BATCH_SIZE = 256;

  private final NamespaceGroup group;
  private final NamespaceState state;
  private final ReplicaSet replicas;
  private final DiskTasks diskTasks;
  private final RequestBatcher<InspectRequest, InspectResponse> checkBatcher =
      createBatcher(CHECK_INTERVAL);

  /** A member answers these after its unlinks and their fsyncs, which no check should await. */
  private final RequestBatcher<InspectRequest, InspectResponse> deletionBatcher =
      createBatcher(DELETION_INTERVAL);

  /** A new leader of the old copy's namespace joins the read-back that its predecessor began. */
  private final SharedCalls<InspectRequest, InspectResponse> readBacks;

  public ReportCollector(
      NamespaceGroup group, NamespaceState state, ReplicaSet replicas, DiskTasks diskTasks) {
    this.diskTasks = diskTasks;
    this.group = group;
    this.state = state;
    this.replicas = replicas;
    readBacks = new SharedCalls<>(group, this::readBackLargeCopy);
  }

  /** Each member first applies everything committed before the call. */
  public InspectResponse inspectCopy(InspectRequest request) throws IOException {
    group.checkLeader();
    if (request.getDepth() != InspectRequest.Depth.LOCATION && isSmall(request.getCopy())) {
      // A second call would cost more than each member's own walk.
      boolean isDeleted =
          state.getRecords().getRecord(request.getCopy()).getState() == CopyState.DELETED;
      return (isDeleted ? deletionBatcher : checkBatcher).sendRequest(request);
    }
    boolean isReadBack =
        request.getAcceptsWalkResults()
            && Copies.isCurrent(state.getRecords().getRecord(request.getCopy()));
    return isReadBack ? readBacks.awaitResponse(request) : inspectLargeCopy(request);
  }

  private InspectResponse readBackLargeCopy(InspectRequest request) throws IOException {
    if (group.getStatus().featureLevel() >= FeatureLevel.RELEASE_0_4) {
      // A member that the move left out may still be copying, and the others would read in vain.
      InspectResponse presence = inspectCopies(List.of(request), Walk.NO_CHECK).getFirst();
      if (presence.getReportsList().stream()
          .anyMatch(report -> report.getCondition() != ReplicaReport.Condition.INTACT)) {
        return presence;
      }
    }
    return inspectLargeCopy(request);
  }

  private InspectResponse inspectLargeCopy(InspectRequest request) throws IOException {
    InspectResponse response = inspectCopies(List.of(request), Walk.DEFERRED).getFirst();
    List<ReplicaReport> reports =
        SharedWalks.completeReports(
            response.getReportsList(), nodeId -> requestWalk(nodeId, request));
    return response.toBuilder().clearReports().addAllReports(reports).build();
  }

  private RequestBatcher<InspectRequest, InspectResponse> createBatcher(Duration interval) {
    return new RequestBatcher<>(
        requests -> inspectCopies(requests, Walk.IF_NEEDED), interval, MAX_BATCH_SIZE);
  }

  private boolean isSmall(CopyId id) {
    Replica replica = replicas.findReplica(id).orElse(null);
    if (replica == null) {
      return true;
    }
    try {
      long sizeBytes =
          replica.hasKnownSize()
              ? replica.getSizeBytes()
              : diskTasks.queueSmallTask(id, replica::getSizeBytes).awaitResult();
      return sizeBytes <= MAX_BATCHED_BYTES;
    } catch (IOException e) {
      // This member's report will name the stall.
      return false;
    }
  }

  private ReplicaReport requestWalk(String nodeId, InspectRequest request) {
    InspectReplicasRequest.Builder batch = InspectReplicasRequest.newBuilder();
    batch.addRequestsBuilder().setRequest(request).setWalk(Walk.ONLY);
    return group.getStatus().members().stream()
        .filter(member -> member.getNodeId().equals(nodeId))
        .findAny()
        .map(member -> requestReports(member, batch.build()).getFirst())
        .orElseGet(
            () -> ReportService.reportFailure(nodeId, new IOException("it is no longer a member")));
  }

  private List<InspectResponse> inspectCopies(List<InspectRequest> requests, Walk walk)
      throws IOException {
    long readIndex = group.getLog().awaitReadIndex();
    InspectReplicasRequest.Builder batch = InspectReplicasRequest.newBuilder();
    List<InspectResponse.Builder> responses = new ArrayList<>();
    for (InspectRequest request : requests) {
      batch.addRequestsBuilder().setRequest(request).setMinimumIndex(readIndex).setWalk(walk);
      responses.add(
          InspectResponse.newBuilder()
              .setConfiguredReplicaCount(group.getStatus().configuredReplicaCount())
              .setRecord(state.getRecords().getRecord(request.getCopy())));
    }
    InspectReplicasRequest memberRequest = batch.build();
    for (var call :
        NamespaceGroup.startCalls(
            group.getStatus().members(), member -> requestReports(member, memberRequest))) {
      List<ReplicaReport> reports = call.join();
      for (int index = 0; index < responses.size(); index++) {
        responses.get(index).addReports(reports.get(index));
      }
    }
    for (InspectResponse.Builder response : responses) {
      List<ReplicaReport> reports = ReclaimRules.markDifferentRefs(response.getReportsList());
      response.clearReports().addAllReports(reports);
    }
    return responses.stream()
        .map(
            response ->
                response
                    .setRecord(
                        ReclaimRules.includeKeptReplicas(
                            response.getRecord(), response.getReportsList()))
                    .build())
        .toList();
  }

  private List<ReplicaReport> requestReports(NodeAddress member, InspectReplicasRequest request) {
    try {
      return group
          .getClient()
          .call(
              member.getAddress(),
              PeerMethods.INSPECT_REPLICAS,
              request,
              NamespaceGroup.BULK_CALL_TIMEOUT)
          .getReportsList();
    } catch (RpcException e) {
      return Collections.nCopies(
          request.getRequestsCount(), ReportService.reportFailure(member.getNodeId(), e));
    }
  }
}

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
import dev.mover.protocol.InspectBatchRequest;
import dev.mover.protocol.InspectBatchResponse;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Streams;
import org.jspecify.annotations.Nullable;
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
    RequestBatcher<InspectRequest, InspectResponse> batcher = findBatcher(request);
    if (batcher != null) {
      return batcher.sendRequest(request);
    }
    boolean isReadBack =
        request.getAcceptsWalkResults()
            && Copies.isCurrent(state.getRecords().getRecord(request.getCopy()));
    return isReadBack ? readBacks.awaitResponse(request) : inspectLargeCopy(request);
  }

  /** Like {@link #inspectCopy} for each request, but the response for a large copy is empty. */
  public InspectBatchResponse inspectSmallCopies(InspectBatchRequest batch) throws IOException {
    group.checkLeader();
    ListMultimap<RequestBatcher<InspectRequest, InspectResponse>, Integer> indexesByBatcher =
        ArrayListMultimap.create();
    InspectBatchResponse.Builder response = InspectBatchResponse.newBuilder();
    for (int index = 0; index < batch.getRequestsCount(); index++) {
      response.addResponses(InspectResponse.getDefaultInstance());
      RequestBatcher<InspectRequest, InspectResponse> batcher =
          findBatcher(batch.getRequests(index));
      if (batcher != null) {
        indexesByBatcher.put(batcher, index);
      }
    }
    for (RequestBatcher<InspectRequest, InspectResponse> batcher : indexesByBatcher.keySet()) {
      List<Integer> indexes = indexesByBatcher.get(batcher);
      Streams.forEachPair(
          indexes.stream(),
          batcher.sendRequests(indexes.stream().map(batch::getRequests).toList()).stream(),
          (index, inspection) -> response.setResponses(index, inspection));
    }
    return response.build();
  }

  /** A second call about a small copy would cost more than each member's own walk. */
  private @Nullable RequestBatcher<InspectRequest, InspectResponse> findBatcher(
      InspectRequest request) {
    if (request.getDepth() == InspectRequest.Depth.LOCATION || !isSmall(request.getCopy())) {
      return null;
    }
    return state.getRecords().getRecord(request.getCopy()).getState() == CopyState.DELETED
        ? deletionBatcher
        : checkBatcher;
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
              // Hundreds of checks run at once, and a connection for each would cost a handshake.
              group.getStatus().featureLevel() >= FeatureLevel.RELEASE_0_4
                  ? PeerMethods.INSPECT_REPLICAS.toMultiplexed()
                  : PeerMethods.INSPECT_REPLICAS,
              request,
              NamespaceGroup.BULK_CALL_TIMEOUT)
          .getReportsList();
    } catch (RpcException e) {
      return Collections.nCopies(
          request.getRequestsCount(), ReportService.reportFailure(member.getNodeId(), e));
    }
  }
}

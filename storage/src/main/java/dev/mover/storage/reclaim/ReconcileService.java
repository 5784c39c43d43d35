package dev.mover.storage.reclaim;

import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.ReconcileRequest;
import dev.mover.protocol.ReconcileResponse;
import dev.mover.rpc.RpcException;
import dev.mover.storage.payload.PayloadCollector;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.peer.PeerMethods;
import dev.mover.storage.peer.ReconcileMemberRequest;
import dev.mover.storage.replica.ReplicaLayout;
import dev.mover.storage.replica.ReplicaSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;

/** Completes pending unlinks on every member, and finds directories that no record explains. */
public final class ReconcileService {
  private static final int MAX_UNEXPLAINED_COUNT = 10_000;

  private final NamespaceGroup group;
  private final ReplicaSet replicas;
  private final ReplicaLayout layout;
  private final ReplicaReclaimer reclaimer;
  private final PayloadCollector payloadCollector;
  private final DiskTasks diskTasks;

  public ReconcileService(
      NamespaceGroup group,
      ReplicaSet replicas,
      ReplicaLayout layout,
      ReplicaReclaimer reclaimer,
      PayloadCollector payloadCollector,
      DiskTasks diskTasks) {
    this.diskTasks = diskTasks;
    this.group = group;
    this.replicas = replicas;
    this.layout = layout;
    this.reclaimer = reclaimer;
    this.payloadCollector = payloadCollector;
  }

  /** Runs on the leader. */
  public ReconcileResponse reconcileNamespace(ReconcileRequest request) throws IOException {
    ReconcileMemberRequest memberRequest =
        ReconcileMemberRequest.newBuilder()
            .setRequest(request)
            .setMinimumIndex(group.getLog().awaitReadIndex())
            .build();
    ReconcileResponse.Builder total = ReconcileResponse.newBuilder();
    for (var call :
        NamespaceGroup.startCalls(
            group.getStatus().members(), member -> callMember(member, memberRequest))) {
      ReconcileResponse response = call.join();
      long directoryCount = total.getDirectoryCount() + response.getDirectoryCount();
      total.mergeFrom(response).setDirectoryCount(directoryCount);
    }
    return total.build();
  }

  /** Runs on each member. */
  public ReconcileResponse reconcileMember(ReconcileMemberRequest request) throws IOException {
    group.checkReady();
    group.getLog().awaitApplied(request.getMinimumIndex(), NamespaceGroup.CALL_TIMEOUT);
    if (!request.getRequest().getSkipDeletions()) {
      reclaimer.finishAllDeletions();
      payloadCollector.awaitCollection();
    }
    return diskTasks.startTask("listing", () -> describeDisk(request.getRequest())).awaitResult();
  }

  private ReconcileResponse describeDisk(ReconcileRequest request) throws IOException {
    ReconcileResponse.Builder response = ReconcileResponse.newBuilder();
    if (request.getScanDirectories()) {
      List<Path> entries = layout.listEntries();
      response.setDirectoryCount(entries.size());
      Predicate<Path> isRequested = path -> path.toString().contains(request.getResourceId());
      entries.stream()
          .filter(isRequested)
          .filter(this::isUnexplained)
          .limit(MAX_UNEXPLAINED_COUNT)
          .forEach(
              path ->
                  response
                      .addUnexplainedBuilder()
                      .setNodeId(group.getNodeId())
                      .setPath(path.toAbsolutePath().toString()));
      layout.listSavedEntries().stream()
          .filter(isRequested)
          .limit(MAX_UNEXPLAINED_COUNT)
          .forEach(
              path ->
                  response
                      .addSavedBuilder()
                      .setNodeId(group.getNodeId())
                      .setPath(path.toAbsolutePath().toString())
                      .setDetail("unexpected data that a repair overwrote"));
    }
    reclaimer
        .listKeptReplicas()
        .forEach(
            (id, detail) ->
                response
                    .addKeptReplicasBuilder()
                    .setCopy(id)
                    .getReportBuilder()
                    .setNodeId(group.getNodeId())
                    .setPath(layout.locateReplica(id).toAbsolutePath().toString())
                    .setDetail(detail));
    return response.build();
  }

  private boolean isUnexplained(Path path) {
    return ReplicaLayout.parseEntry(path).flatMap(replicas::findReplica).isEmpty()
        && !Files.notExists(path, LinkOption.NOFOLLOW_LINKS);
  }

  private ReconcileResponse callMember(NodeAddress member, ReconcileMemberRequest request) {
    try {
      return group
          .getClient()
          .call(
              member.getAddress(),
              PeerMethods.RECONCILE_MEMBER,
              request,
              NamespaceGroup.BULK_CALL_TIMEOUT);
    } catch (RpcException e) {
      return ReconcileResponse.newBuilder().addUnreachableNodes(member.getNodeId()).build();
    }
  }
}

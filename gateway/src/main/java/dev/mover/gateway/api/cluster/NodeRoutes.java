package dev.mover.gateway.api.cluster;

import com.google.common.base.Ascii;
import com.google.protobuf.Empty;
import com.google.protobuf.Int64Value;
import dev.mover.directory.DirectoryClient;
import dev.mover.directory.SpareNode;
import dev.mover.directory.Topology;
import dev.mover.gateway.api.client.AuditRecorder;
import dev.mover.gateway.api.client.AuditRecorder.Durability;
import dev.mover.gateway.api.client.DirectoryCalls;
import dev.mover.gateway.api.request.ApiRequest;
import dev.mover.gateway.api.request.ApiRoute;
import dev.mover.gateway.api.request.LongPoll;
import dev.mover.gateway.api.request.Page;
import dev.mover.gateway.api.request.Parameters;
import dev.mover.gateway.http.HttpError;
import dev.mover.protocol.ClusterView;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.GroupStatus;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.ReconcileRequest;
import dev.mover.protocol.ReconcileResponse;
import dev.mover.protocol.RemoveMemberRequest;
import dev.mover.protocol.ReplaceMemberRequest;
import dev.mover.protocol.StorageReport;
import dev.mover.protocol.directory.Namespaces;
import dev.mover.protocol.directory.Zones;
import dev.mover.protocol.plan.Divergences;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.client.GroupClient;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.service.GroupMethods;
import dev.mover.rpc.service.GroupStatuses;
import dev.mover.rpc.service.NodeMetrics;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.config.NodeConfig;
import dev.mover.runtime.config.NodeRole;
import dev.mover.runtime.text.Addresses;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The nodes of the cluster, and membership changes of the directory and of namespaces. */
public final class NodeRoutes {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeRoutes.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofHours(12);
  private static final Duration REGISTRATION_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration KEPT_REPLICAS_TIMEOUT = Duration.ofSeconds(10);
  private static final int PROBE_CONCURRENCY = 256;

  private record Member(NodeAddress node, GroupClient group) {}

  /** What a membership change needs besides the promotion of its new node. */
  @FunctionalInterface
  private interface CompletionCheck {
    boolean isComplete(GroupStatus status, GroupClient newMember) throws IOException;
  }

  private final RpcClient client;
  private final DirectoryClient directory;
  private final AuditRecorder audit;
  private final Topology topology;
  private final List<String> directoryAddresses;

  public NodeRoutes(
      RpcClient client,
      DirectoryClient directory,
      AuditRecorder audit,
      Topology topology,
      List<String> directoryAddresses) {
    this.client = client;
    this.directory = directory;
    this.audit = audit;
    this.topology = topology;
    this.directoryAddresses = directoryAddresses;
  }

  public List<ApiRoute> getRoutes() {
    return List.of(
        ApiRoute.forGet("/nodes", _ -> listNodes()),
        ApiRoute.forPost(
            "/namespaces/{namespace}/nodes", this::addStorageNode, "newNodeId", "newAddress"),
        ApiRoute.forPost(
            "/directory/nodes",
            request -> addNode(request, directory.getGroupClient()),
            "newNodeId",
            "newAddress"),
        ApiRoute.forPost("/nodes/{id}/forget", this::forgetNode),
        ApiRoute.forPost("/nodes/{id}/remove", this::removeNode),
        ApiRoute.forPost("/nodes/{id}/replace", this::replaceNode, "newNodeId", "newAddress"),
        ApiRoute.forPost("/nodes/{id}/force-recover", this::forceRecovery, "acceptDataLoss"));
  }

  /** A heartbeat outlives its node, and a rolling restart must not mistake it for readiness. */
  private Page<NodeView> listNodes() throws IOException {
    List<NodeView> reported = NodeView.listNodes(directory.getCompleteClusterView());
    Map<NodeView, NodeView> probed = new ConcurrentHashMap<>();
    ParallelTasks.runAllCalls(
        reported.stream().filter(NodeView::ready).toList(),
        PROBE_CONCURRENCY,
        node -> probed.put(node, probeNode(node)));
    return Page.ofAll(reported.stream().map(node -> probed.getOrDefault(node, node)));
  }

  private NodeView probeNode(NodeView node) {
    Empty request = Empty.getDefaultInstance();
    try {
      if (node.role().equals(NodeRole.STORAGE.toString()) && node.namespace() == null) {
        client.call(node.address(), SpareNode.PING, request, PROBE_TIMEOUT);
        return node;
      }
      return switch (NodeRole.valueOf(Ascii.toUpperCase(node.role()))) {
        case GATEWAY -> node; // It has no internal port.
        case COORDINATOR -> {
          client.call(node.address(), NodeMetrics.GET_METRICS, request, PROBE_TIMEOUT);
          yield node;
        }
        case DIRECTORY, STORAGE -> {
          GroupStatus status =
              client.call(node.address(), GroupMethods.GET_STATUS, request, PROBE_TIMEOUT);
          yield node.withStatus(
              status.getLeaderNodeId().equals(node.id()), GroupStatuses.isReadyVoter(status));
        }
      };
    } catch (RpcException e) {
      LOGGER.debug("No status from {}", node.id(), e);
      return node.withStatus(/* isLeader= */ false, /* isReady= */ false);
    }
  }

  private Map<String, String> removeNode(ApiRequest request) throws IOException {
    String nodeId = request.pathVariable();
    if (tryRemoveGateway(request)) {
      return Map.of("id", nodeId);
    }
    RemoveMemberRequest removal = RemoveMemberRequest.newBuilder().setNodeId(nodeId).build();
    GroupClient group = findMember(nodeId).group();
    abandonReplacement(request);
    recordKeptReplicas(request, group);
    audit.runRecorded(
        request,
        AuditRecorder.createEvent("node.remove", nodeId, ""),
        Durability.BEST_EFFORT,
        () -> group.call(GroupMethods.REMOVE_MEMBER, removal, CALL_TIMEOUT));
    awaitRegistration(nodeId, false);
    return Map.of("id", nodeId);
  }

  /** A coordinator would otherwise add the spare again. */
  private void abandonReplacement(ApiRequest request) throws IOException {
    for (NamespaceStatus status : topology.getNamespaces()) {
      if (status
          .getRecord()
          .getReplacement()
          .getSpare()
          .getNodeId()
          .equals(request.pathVariable())) {
        DirectoryCommand.Builder command = request.createCommand();
        command
            .getEndReplacementBuilder()
            .setNamespace(status.getRecord().getName())
            .setSpareId(request.pathVariable())
            .setOutcome("abandoned by `node remove`");
        DirectoryCalls.executeOrThrow(directory, command);
      }
    }
  }

  private Map<String, String> forgetNode(ApiRequest request) throws IOException {
    DirectoryCommand.Builder command = request.createCommand();
    command.getForgetNodeBuilder().setNodeId(request.pathVariable());
    DirectoryCalls.executeOrThrow(directory, command);
    return Map.of("id", request.pathVariable());
  }

  /**
   * Marks a move as DIVERGED if the leaving node has kept a modified replica of its old copy. No
   * log records such a replica, and no sweep asks a former member. A member that does not answer
   * must remain replaceable.
   */
  private void recordKeptReplicas(ApiRequest request, GroupClient group) throws IOException {
    String nodeId = request.pathVariable();
    if (findStorageMember(topology.getNamespaces(), nodeId).isEmpty()) {
      return;
    }
    ReconcileRequest listing = ReconcileRequest.newBuilder().setSkipDeletions(true).build();
    ReconcileResponse response;
    try {
      response = group.call(StorageMethods.RECONCILE, listing, KEPT_REPLICAS_TIMEOUT);
    } catch (RpcException e) {
      LOGGER.warn("Cannot list the kept replicas of node {}: {}", nodeId, e.getMessage());
      return;
    }
    for (DirectoryCommand.RecordDiverged diverged :
        Divergences.createCommands(response.getKeptReplicasList(), nodeId)) {
      // The directory rejects the command only if it lists no such old copy.
      var _ = directory.execute(request.createCommand().setRecordDiverged(diverged).build());
    }
  }

  /** Records that a gateway has stopped. Returns false if the node is not a registered gateway. */
  private boolean tryRemoveGateway(ApiRequest request) throws IOException {
    String nodeId = request.pathVariable();
    Predicate<ClusterView> isRunning =
        cluster ->
            cluster.getGatewaysList().stream()
                .anyMatch(gateway -> gateway.getNode().getNodeId().equals(nodeId));
    if (findStorageMember(topology.getNamespaces(), nodeId).isPresent()
        || probeDirectoryMembers(nodeId).isPresent()) {
      return false; // Its removal works without the directory.
    }
    ClusterView view =
        LongPoll.waitUntil(
            REGISTRATION_TIMEOUT, directory::getCompleteClusterView, isRunning.negate());
    if (isRunning.test(view)) {
      throw HttpError.refused("gateway " + nodeId + " is running; stop it first");
    }
    if (!view.getSilentGatewayIdsList().contains(nodeId)) {
      return false;
    }
    DirectoryCalls.executeOrThrow(
        directory,
        request
            .createCommand()
            .setRemoveGateway(DirectoryCommand.Gateway.newBuilder().setNodeId(nodeId)));
    return true;
  }

  private Map<String, String> addStorageNode(ApiRequest request) throws IOException {
    String name = request.pathVariable();
    if (topology.refreshCompleteView().getNamespacesList().stream()
        .noneMatch(namespace -> namespace.getRecord().getName().equals(name))) {
      throw HttpError.notFound("namespace '" + name + "' does not exist");
    }
    checkZone(
        namespace -> namespace.getName().equals(name), "", parseNewNode(request.parameters()));
    return addNode(request, topology.getClient(name));
  }

  /** Returns once the new node votes and holds every copy. */
  private Map<String, String> addNode(ApiRequest request, GroupClient group) throws IOException {
    NodeAddress newNode = parseNewNode(request.parameters());
    ReplaceMemberRequest change = ReplaceMemberRequest.newBuilder().setNewNode(newNode).build();
    audit.runRecorded(
        request,
        AuditRecorder.createEvent("node.add", newNode.getNodeId(), "at " + newNode.getAddress()),
        Durability.BEST_EFFORT,
        () -> group.call(GroupMethods.REPLACE_MEMBER, change, CALL_TIMEOUT));
    awaitPromotion(
        group,
        newNode,
        (status, newMember) ->
            newMember
                    .call(
                        GroupMethods.LIST_MISSING_DATA,
                        Int64Value.of(status.getCommitIndex()),
                        CALL_TIMEOUT)
                    .getItemsCount()
                == 0);
    awaitRegistration(newNode.getNodeId(), true);
    return Map.of("id", newNode.getNodeId());
  }

  /** Returns once the new node votes and the old one is removed, so that the caller may stop it. */
  private Map<String, String> replaceNode(ApiRequest request) throws IOException {
    String nodeId = request.pathVariable();
    NodeAddress newNode = parseNewNode(request.parameters());
    GroupClient group = findGroup(nodeId, newNode);
    checkZone(namespace -> Namespaces.hasMember(namespace, nodeId), nodeId, newNode);
    recordKeptReplicas(request, group);
    ReplaceMemberRequest change =
        ReplaceMemberRequest.newBuilder().setOldNodeId(nodeId).setNewNode(newNode).build();
    audit.runRecorded(
        request,
        AuditRecorder.createEvent(
            "node.replace", nodeId, "with " + newNode.getNodeId() + " at " + newNode.getAddress()),
        Durability.BEST_EFFORT,
        () -> group.call(GroupMethods.REPLACE_MEMBER, change, CALL_TIMEOUT));
    awaitPromotion(
        group,
        newNode,
        (status, _) ->
            status.getMembersList().stream()
                .noneMatch(
                    member ->
                        member.getNode().getNodeId().equals(nodeId)
                            && !member.getDiskId().equals(status.getDiskId())));
    awaitRegistration(newNode.getNodeId(), true);
    return Map.of("id", nodeId);
  }

  /** The zone of a member that is down is unknown. {@code oldNodeId} is empty for an addition. */
  private void checkZone(Predicate<NamespaceRecord> isGroup, String oldNodeId, NodeAddress newNode)
      throws IOException {
    for (NamespaceStatus status : topology.getNamespaces()) {
      if (isGroup.test(status.getRecord())
          && status.getReportsList().stream()
              .anyMatch(report -> report.containsLabels(Zones.LABEL_KEY))) {
        StorageReport report =
            new GroupClient(client, () -> List.of(newNode.getAddress()))
                .call(StorageMethods.GET_STATUS, Empty.getDefaultInstance(), CALL_TIMEOUT);
        Optional<String> conflict = Zones.findConflict(status.getReportsList(), oldNodeId, report);
        if (conflict.isPresent()) {
          throw HttpError.refused(
              "the members of a namespace need different zones, but " + conflict.get());
        }
      }
    }
  }

  /** Polls the new node, since an old member may never learn of the change. */
  private void awaitPromotion(GroupClient group, NodeAddress requested, CompletionCheck check)
      throws IOException {
    GroupClient newMember = new GroupClient(client, () -> List.of(requested.getAddress()));
    // The group records the address that the node advertises, which may be spelled differently.
    NodeAddress newNode =
        newMember.call(GroupMethods.GET_STATUS, Empty.getDefaultInstance(), CALL_TIMEOUT).getNode();
    LongPoll.Query<Boolean> isComplete =
        () -> {
          checkNotAbandoned(group, newNode);
          GroupStatus status =
              newMember.call(GroupMethods.GET_STATUS, Empty.getDefaultInstance(), CALL_TIMEOUT);
          return status.getMembersList().stream()
                  .anyMatch(member -> member.getVoter() && member.getNode().equals(newNode))
              && check.isComplete(status, newMember);
        };
    if (!LongPoll.waitUntil(CATCH_UP_TIMEOUT, isComplete, Boolean::booleanValue)) {
      throw HttpError.unavailable(
          "node " + newNode.getNodeId() + " is still catching up; the change continues");
    }
  }

  /** A removed node is not notified, so only the rest of {@code group} knows of the removal. */
  private static void checkNotAbandoned(GroupClient group, NodeAddress newNode) throws IOException {
    LongPoll.Query<Boolean> isOmittedByLeader =
        () -> {
          String address = group.getLeaderAddress();
          try {
            GroupStatus status =
                group
                    .getRpcClient()
                    .call(
                        address,
                        GroupMethods.GET_STATUS,
                        Empty.getDefaultInstance(),
                        PROBE_TIMEOUT);
            if (!status.getLeaderNodeId().equals(status.getNode().getNodeId())) {
              throw RpcException.notLeader(null);
            }
            return status.getMembersList().stream()
                .noneMatch(member -> member.getNode().equals(newNode));
          } catch (RpcException e) {
            group.reportFailure(address, e);
            return false;
          }
        };
    // A new leader's membership can lag briefly, and so can that of a node that changes its disk.
    if (LongPoll.waitUntil(REGISTRATION_TIMEOUT, isOmittedByLeader, isOmitted -> !isOmitted)) {
      throw HttpError.refused(
          "node " + newNode.getNodeId() + " was removed from the group before it had caught up");
    }
  }

  /** Waits briefly for the heartbeat after a change, so that the next placement knows of it. */
  private void awaitRegistration(String nodeId, boolean isMember) {
    try {
      var _ =
          LongPoll.waitUntil(
              REGISTRATION_TIMEOUT,
              () -> NodeView.listNodes(topology.refreshCompleteView()),
              nodes ->
                  nodes.stream()
                          .anyMatch(node -> node.id().equals(nodeId) && (node.ready() || !isMember))
                      == isMember);
    } catch (IOException e) {
      LOGGER.debug("The directory has not confirmed the change of node {}", nodeId, e);
    }
  }

  private Map<String, String> forceRecovery(ApiRequest request) throws IOException {
    String nodeId = request.pathVariable();
    if (!request.parameters().getBooleanOrDefault("acceptDataLoss", false)) {
      throw HttpError.invalidArgument(
          "field 'acceptDataLoss' must be true: if the node's disk was rolled back, acknowledged writes can be lost");
    }
    String address = findMember(nodeId).node().getAddress();
    audit.runRecorded(
        request,
        AuditRecorder.createEvent("node.force-recover", nodeId, ""),
        Durability.BEST_EFFORT,
        () ->
            client.call(
                address, GroupMethods.FORCE_RECOVERY, Empty.getDefaultInstance(), CALL_TIMEOUT));
    return Map.of("id", nodeId);
  }

  /**
   * Works without a directory majority, which a forced recovery may be about to restore. Answers
   * 404 only from a complete view, because callers then stop the node.
   */
  private Member findMember(String nodeId) throws HttpError {
    try {
      ClusterView view = topology.refreshCompleteView();
      for (NodeAddress node : view.getDirectoryMembersList()) {
        if (node.getNodeId().equals(nodeId)) {
          return new Member(node, directory.getGroupClient());
        }
      }
      return findStorageMember(view.getNamespacesList(), nodeId)
          .orElseThrow(
              () ->
                  HttpError.notFound(
                      "'" + nodeId + "' is not a member of the directory or of a namespace"));
    } catch (RpcException e) {
      return findStorageMember(topology.getNamespaces(), nodeId)
          .or(() -> probeDirectoryMembers(nodeId))
          .orElseThrow(() -> HttpError.from(e));
    }
  }

  /** A replacement that is resumed after it has finished names a node that is no member. */
  private GroupClient findGroup(String oldNodeId, NodeAddress newNode) throws HttpError {
    try {
      return findMember(oldNodeId).group();
    } catch (HttpError oldNodeError) {
      try {
        return findMember(newNode.getNodeId()).group();
      } catch (HttpError _) {
        throw oldNodeError;
      }
    }
  }

  private Optional<Member> findStorageMember(List<NamespaceStatus> namespaces, String nodeId) {
    for (NamespaceStatus namespace : namespaces) {
      for (NodeAddress node : namespace.getRecord().getMembersList()) {
        if (node.getNodeId().equals(nodeId)) {
          return Optional.of(new Member(node, topology.getClient(namespace.getRecord().getName())));
        }
      }
    }
    return Optional.empty();
  }

  private Optional<Member> probeDirectoryMembers(String nodeId) {
    for (String address : directoryAddresses) {
      try {
        NodeAddress node =
            client
                .call(address, GroupMethods.GET_STATUS, Empty.getDefaultInstance(), PROBE_TIMEOUT)
                .getNode();
        if (node.getNodeId().equals(nodeId)) {
          return Optional.of(new Member(node, directory.getGroupClient()));
        }
      } catch (RpcException e) {
        LOGGER.debug("No status from the directory member at {}", address, e);
      }
    }
    return Optional.empty();
  }

  private static NodeAddress parseNewNode(Parameters parameters) throws HttpError {
    String nodeId = parameters.getString("newNodeId");
    String address = parameters.getString("newAddress");
    try {
      NodeConfig.validateIdentifier("newNodeId", nodeId);
      Addresses.parse(address);
    } catch (IllegalArgumentException e) {
      throw HttpError.invalidArgument(String.valueOf(e.getMessage()));
    }
    return NodeAddress.newBuilder().setNodeId(nodeId).setAddress(address).build();
  }
}

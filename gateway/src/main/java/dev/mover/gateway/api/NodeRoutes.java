package dev.mover.gateway.api;

import com.google.common.base.Ascii;
import com.google.protobuf.Empty;
import dev.mover.directory.DirectoryClient;
import dev.mover.directory.Topology;
import dev.mover.gateway.http.HttpError;
import dev.mover.protocol.GroupStatus;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.RemoveMemberRequest;
import dev.mover.protocol.ReplaceMemberRequest;
import dev.mover.rpc.GroupClient;
import dev.mover.rpc.GroupMethods;
import dev.mover.rpc.NodeMetrics;
import dev.mover.rpc.RpcClient;
import dev.mover.rpc.RpcException;
import dev.mover.runtime.Addresses;
import dev.mover.runtime.NodeConfig;
import dev.mover.runtime.NodeRole;
import dev.mover.runtime.ParallelTasks;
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
final class NodeRoutes {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeRoutes.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofHours(12);
  private static final int PROBE_CONCURRENCY = 256;

  private record Member(NodeAddress node, GroupClient group) {}

  private final RpcClient client;
  private final DirectoryClient directory;
  private final Topology topology;
  private final List<String> directoryAddresses;

  NodeRoutes(
      RpcClient client,
      DirectoryClient directory,
      Topology topology,
      List<String> directoryAddresses) {
    this.client = client;
    this.directory = directory;
    this.topology = topology;
    this.directoryAddresses = directoryAddresses;
  }

  List<ApiRoute> getRoutes() {
    return List.of(
        ApiRoute.forGet("/nodes", _ -> listNodes()),
        ApiRoute.forPost("/nodes/{id}/remove", this::removeNode),
        ApiRoute.forPost("/nodes/{id}/replace", this::replaceNode, "newNodeId", "newAddress"),
        ApiRoute.forPost("/nodes/{id}/force-recover", this::forceRecovery, "acceptDataLoss"));
  }

  /** A heartbeat outlives its node, and a rolling restart must not mistake it for readiness. */
  private Page<NodeView> listNodes() throws IOException {
    List<NodeView> reported = NodeView.listNodes(directory.getClusterView());
    Map<NodeView, NodeView> probed = new ConcurrentHashMap<>();
    ParallelTasks.runAll(
        reported.stream().filter(NodeView::ready).toList(),
        PROBE_CONCURRENCY,
        node -> probed.put(node, probeNode(node)));
    return Page.ofAll(reported.stream().map(node -> probed.getOrDefault(node, node)));
  }

  private NodeView probeNode(NodeView node) {
    Empty request = Empty.getDefaultInstance();
    try {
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
              status.getLeaderNodeId().equals(node.id()),
              status.getPhase() == GroupStatus.Phase.READY);
        }
      };
    } catch (RpcException e) {
      LOGGER.debug("No status from {}", node.id(), e);
      return node.withStatus(/* isLeader= */ false, /* isReady= */ false);
    }
  }

  private Map<String, String> removeNode(ApiRequest request) throws IOException {
    String nodeId = request.pathVariable();
    RemoveMemberRequest removal = RemoveMemberRequest.newBuilder().setNodeId(nodeId).build();
    findMember(nodeId).group().call(GroupMethods.REMOVE_MEMBER, removal, CALL_TIMEOUT);
    DirectoryCalls.recordCompletedAction(directory, request, "node.remove", nodeId, "");
    return Map.of("id", nodeId);
  }

  /** Returns once the new node votes, so that the caller may stop the old one. */
  private Map<String, String> replaceNode(ApiRequest request) throws IOException {
    String nodeId = request.pathVariable();
    NodeAddress newNode = parseNewNode(request.parameters());
    GroupClient group = findMember(nodeId).group();
    group.call(
        GroupMethods.REPLACE_MEMBER,
        ReplaceMemberRequest.newBuilder().setOldNodeId(nodeId).setNewNode(newNode).build(),
        CALL_TIMEOUT);
    DirectoryCalls.recordCompletedAction(
        directory,
        request,
        "node.replace",
        nodeId,
        "with " + newNode.getNodeId() + " at " + newNode.getAddress());
    Predicate<GroupStatus> isReplaced =
        status ->
            status.getMembersList().stream()
                .anyMatch(member -> member.getVoter() && member.getNode().equals(newNode));
    // The old member may never learn of the change, so the new one is polled.
    GroupClient newMember = new GroupClient(client, () -> List.of(newNode.getAddress()));
    GroupStatus status =
        LongPoll.waitUntil(
            CATCH_UP_TIMEOUT,
            () -> newMember.call(GroupMethods.GET_STATUS, Empty.getDefaultInstance(), CALL_TIMEOUT),
            isReplaced);
    if (!isReplaced.test(status)) {
      throw HttpError.unavailable(
          "node " + newNode.getNodeId() + " is still catching up; the replacement continues");
    }
    return Map.of("id", nodeId);
  }

  private Map<String, String> forceRecovery(ApiRequest request) throws IOException {
    String nodeId = request.pathVariable();
    if (!request.parameters().getBooleanOrDefault("acceptDataLoss", false)) {
      throw HttpError.invalidArgument(
          "field 'acceptDataLoss' must be true: if the node's disk was rolled back, acknowledged writes can be lost");
    }
    String address = findMember(nodeId).node().getAddress();
    client.call(address, GroupMethods.FORCE_RECOVERY, Empty.getDefaultInstance(), CALL_TIMEOUT);
    DirectoryCalls.recordCompletedAction(directory, request, "node.force-recover", nodeId, "");
    return Map.of("id", nodeId);
  }

  /** Works without a directory majority, which a forced recovery may be about to restore. */
  private Member findMember(String nodeId) throws HttpError {
    try {
      topology.refresh();
      for (NodeAddress node : directory.getClusterView().getDirectoryMembersList()) {
        if (node.getNodeId().equals(nodeId)) {
          return new Member(node, directory.getGroupClient());
        }
      }
      return findStorageMember(nodeId)
          .orElseThrow(
              () ->
                  HttpError.notFound(
                      "'" + nodeId + "' is not a member of the directory or of a namespace"));
    } catch (RpcException e) {
      return findStorageMember(nodeId)
          .or(() -> probeDirectoryMembers(nodeId))
          .orElseThrow(() -> HttpError.from(e));
    }
  }

  private Optional<Member> findStorageMember(String nodeId) {
    for (NamespaceStatus namespace : topology.getNamespaces()) {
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

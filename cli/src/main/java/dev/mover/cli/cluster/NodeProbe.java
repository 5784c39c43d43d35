package dev.mover.cli.cluster;

import com.google.common.base.Strings;
import com.google.protobuf.Empty;
import dev.mover.cli.api.ApiClient;
import dev.mover.cli.cluster.NodeStatus.State;
import dev.mover.directory.SpareNode;
import dev.mover.protocol.GroupStatus;
import dev.mover.protocol.LiveMovesRequest;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.service.CoordinatorMethods;
import dev.mover.rpc.service.GroupMethods;
import dev.mover.rpc.service.GroupStatuses;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.config.NodeConfig;
import dev.mover.runtime.config.NodeRole;
import dev.mover.runtime.tls.TlsTrust;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Asks nodes for their state directly, so that it works without a gateway or a directory majority.
 */
final class NodeProbe implements Closeable {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final int CONCURRENCY = 64;

  private record Observation(State state, boolean leader) {}

  private final RpcClient client;
  private final TlsTrust trust;

  NodeProbe(RpcClient client, TlsTrust trust) {
    this.client = client;
    this.trust = trust;
  }

  static URI getHttpUrl(NodeConfig gateway) {
    return URI.create(
        (gateway.tlsDirectory() == null ? "http://" : "https://") + gateway.httpAddress());
  }

  /** Returns the status of each node, in order. */
  List<NodeStatus> probeNodes(List<LocalNode> nodes) throws IOException {
    Map<LocalNode, NodeStatus> statuses = new ConcurrentHashMap<>();
    ParallelTasks.runAll(nodes, CONCURRENCY, node -> statuses.put(node, probeNode(node)));
    return nodes.stream().map(node -> Objects.requireNonNull(statuses.get(node))).toList();
  }

  @Override
  public void close() {
    client.close();
  }

  private NodeStatus probeNode(LocalNode node) {
    NodeConfig config = node.getConfig();
    Long pid = node.findProcess().map(ProcessHandle::pid).orElse(null);
    Observation observation =
        pid == null ? new Observation(State.STOPPED, false) : observeNode(config);
    return new NodeStatus(
        config.id(),
        config.role().toString(),
        Strings.emptyToNull(config.namespace()),
        observation.state(),
        observation.leader(),
        pid,
        config.role() == NodeRole.GATEWAY
            ? getHttpUrl(config).getAuthority()
            : config.advertisedAddress(),
        config.dataDirectory().toString());
  }

  private Observation observeNode(NodeConfig config) {
    try {
      if (config.isUnassignedSpare()) {
        client.call(config.listenAddress(), SpareNode.PING, Empty.getDefaultInstance(), TIMEOUT);
        return new Observation(State.READY, false);
      }
      return switch (config.role()) {
        case GATEWAY -> new Observation(observeGateway(getHttpUrl(config)), false);
        case DIRECTORY, STORAGE -> {
          GroupStatus group =
              client.call(
                  config.listenAddress(),
                  GroupMethods.GET_STATUS,
                  Empty.getDefaultInstance(),
                  TIMEOUT);
          yield new Observation(
              GroupStatuses.isReadyVoter(group) ? State.READY : State.RECOVERING,
              group.getLeaderNodeId().equals(config.id()));
        }
        case COORDINATOR -> {
          client.call(
              config.listenAddress(),
              CoordinatorMethods.GET_LIVE_MOVES,
              LiveMovesRequest.getDefaultInstance(),
              TIMEOUT);
          yield new Observation(State.READY, false);
        }
      };
    } catch (RpcException e) {
      return new Observation(State.UNRESPONSIVE, false);
    }
  }

  private State observeGateway(URI url) {
    if (!ApiClient.isHealthy(url.resolve("/healthz"), trust)) {
      return State.UNRESPONSIVE;
    }
    return ApiClient.isHealthy(url.resolve("/readyz"), trust) ? State.READY : State.RECOVERING;
  }
}

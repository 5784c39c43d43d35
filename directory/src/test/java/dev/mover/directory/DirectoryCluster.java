package dev.mover.directory;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.rpc.ClusterSecret;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.server.RpcServer;
import dev.mover.runtime.config.NodeConfig;
import dev.mover.runtime.config.NodeRole;
import dev.mover.runtime.config.Settings;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Three directory members in this process, connected over loopback sockets. */
final class DirectoryCluster implements Closeable {
  static final int MEMBER_COUNT = 3;

  final ClusterSecret secret = ClusterSecret.generate();
  final RpcClient rpcClient = new RpcClient(secret);
  final DirectoryClient client;

  private final List<NodeConfig> configs = new ArrayList<>();
  private final RpcServer[] servers = new RpcServer[MEMBER_COUNT];
  private final DirectoryNode[] nodes = new DirectoryNode[MEMBER_COUNT];

  DirectoryCluster(Path root, Settings settings) throws IOException {
    this(root, settings, List.of());
  }

  DirectoryCluster(Path root, Settings settings, List<String> clusterNamespaces)
      throws IOException {
    List<NodeConfig.Peer> peers = new ArrayList<>();
    for (int index = 0; index < MEMBER_COUNT; index++) {
      servers[index] = RpcServer.start("127.0.0.1:0", secret);
      peers.add(new NodeConfig.Peer("directory-" + index, servers[index].getAddress()));
    }
    for (NodeConfig.Peer peer : peers) {
      configs.add(
          NodeConfig.builder(peer.id(), NodeRole.DIRECTORY, root.resolve(peer.id()))
              .setListenAddress(peer.address())
              .setPeers(peers)
              .setClusterNamespaces(clusterNamespaces)
              .setSettings(settings)
              .build());
    }
    client =
        new DirectoryClient(rpcClient, peers.stream().map(NodeConfig.Peer::address).toList())
            .withTimeout(Duration.ofMinutes(1));
    startAll();
  }

  static void waitUntil(BooleanSupplier condition) {
    waitUntil(condition, Duration.ofMinutes(1));
  }

  static void waitUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(deadlineNanos - System.nanoTime()).as("time left for the condition").isPositive();
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
    }
  }

  void startMember(int index) throws IOException {
    if (servers[index] == null) {
      servers[index] = RpcServer.start(configs.get(index).listenAddress(), secret);
    }
    nodes[index] = DirectoryNode.start(configs.get(index), servers[index], rpcClient);
  }

  void stopMember(int index) throws IOException {
    if (nodes[index] != null) {
      servers[index].close();
      nodes[index].close();
      servers[index] = null;
      nodes[index] = null;
    }
  }

  void startAll() throws IOException {
    for (int index = 0; index < MEMBER_COUNT; index++) {
      startMember(index);
    }
    waitUntilReady();
  }

  void stopAll() throws IOException {
    for (int index = 0; index < MEMBER_COUNT; index++) {
      stopMember(index);
    }
  }

  void waitUntilReady() {
    waitUntil(
        () ->
            Arrays.stream(nodes)
                .map(DirectoryNode::getStatus)
                .allMatch(status -> status.ready() && status.voterIds().size() == MEMBER_COUNT));
  }

  int getLeaderIndex() throws IOException {
    return configs.stream()
        .map(NodeConfig::id)
        .toList()
        .indexOf(client.getClusterView().getDirectoryLeaderId());
  }

  Path getDataDirectory(int index) {
    return configs.get(index).dataDirectory();
  }

  @Override
  public void close() throws IOException {
    stopAll();
    rpcClient.close();
  }
}

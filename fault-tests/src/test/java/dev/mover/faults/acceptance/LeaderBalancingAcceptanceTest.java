package dev.mover.faults.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import dev.mover.cli.cluster.ClusterSpec;
import dev.mover.cli.cluster.LocalCluster;
import dev.mover.cli.cluster.LocalNode;
import dev.mover.faults.fixture.BackgroundClient;
import dev.mover.faults.fixture.GatewayClient;
import dev.mover.faults.fixture.GitClient;
import dev.mover.faults.fixture.Polling;
import dev.mover.faults.fixture.TestCluster;
import dev.mover.runtime.config.NodeConfig;
import dev.mover.runtime.config.NodeRole;
import dev.mover.runtime.config.Settings;
import dev.mover.runtime.text.Addresses;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Three namespaces on three hosts, which are loopback addresses. No client retries. */
class LeaderBalancingAcceptanceTest {
  private static final List<String> NAMESPACES = List.of("ns-1", "ns-2", "ns-3");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @Test
  void restartedHostLeadsAgainWithoutDisturbingPushesOrAMove() throws IOException {
    Path clusterDirectory = directory.resolve("cluster");
    LocalCluster launcher = createCluster(clusterDirectory);
    try (TestCluster cluster = TestCluster.start(clusterDirectory)) {
      GatewayClient gateway = cluster.getGateway(0);
      Map<String, GitClient> writers = new HashMap<>();
      for (String namespace : NAMESPACES) {
        String name = "acme/" + namespace;
        gateway.postJson("/repositories", Map.of("name", name, "namespace", namespace));
        writers.put(name, GitClient.initRepository(directory, gateway.getRepositoryUrl(name)));
      }
      gateway.postJson("/repositories", Map.of("name", "acme/moving", "namespace", "ns-1"));
      GitClient movingWriter =
          GitClient.initRepository(directory, gateway.getRepositoryUrl("acme/moving"));
      movingWriter.pushCommit(8 << 20);

      try (Closer closer = Closer.create()) {
        List<BackgroundClient> clients = new ArrayList<>();
        for (GitClient writer : writers.values()) {
          clients.add(new BackgroundClient(_ -> writer.pushCommit(100)));
        }
        clients.add(
            new BackgroundClient(
                index -> cluster.moveResource("acme/moving", NAMESPACES.get((index + 1) % 3))));
        clients.forEach(client -> closer.register(client::close));

        for (LocalNode node : launcher.getNodes(NodeRole.STORAGE)) {
          if (getHost(node).equals(formatHost(0))) {
            launcher.stopNode(node.getId());
          }
        }
        clients.forEach(BackgroundClient::awaitProgress);
        assertThat(listLeaderHosts(cluster, launcher)).doesNotContain(formatHost(0));
        launcher.start();

        Polling.waitUntil(
            "each host leads one namespace",
            () -> listLeaderHosts(cluster, launcher).stream().distinct().count() == 3);
        clients.forEach(BackgroundClient::awaitProgress);
      }

      writers.put("acme/moving", movingWriter);
      writers.forEach(
          (name, writer) ->
              assertThat(
                      GitClient.cloneRepository(directory, gateway.getRepositoryUrl(name))
                          .getHead())
                  .isEqualTo(writer.getHead()));
      Polling.waitUntil(
          "the metric counts a handover",
          () ->
              gateway
                  .sendRequest("GET", "/api/v1/metrics/nodes", "")
                  .body()
                  .lines()
                  .anyMatch(
                      line -> line.matches("mover_coordinator_leader_handovers_total.* [1-9].*")));
    }
  }

  private static LocalCluster createCluster(Path clusterDirectory) throws IOException {
    Settings settings = Settings.DEFAULTS.with("leaders.stabilityPeriod", "2s");
    LocalCluster launcher =
        LocalCluster.create(clusterDirectory, new ClusterSpec(3, 1, 1, 3, settings));
    for (LocalNode node : launcher.getNodes(NodeRole.STORAGE)) {
      List<NodeConfig.Peer> peers = new ArrayList<>();
      for (NodeConfig.Peer peer : node.getConfig().peers()) {
        int port = Addresses.parse(peer.address()).getPort();
        String address = formatHost(peers.size()) + ":" + port;
        peers.add(new NodeConfig.Peer(peer.id(), address));
        if (peer.id().equals(node.getId())) {
          node.updateConfig(
              config -> config.setListenAddress(address).setAdvertisedAddress(address));
        }
      }
      node.updateConfig(config -> config.setPeers(peers));
    }
    return launcher;
  }

  private static List<String> listLeaderHosts(TestCluster cluster, LocalCluster launcher) {
    return cluster.listNodes().stream()
        .filter(
            node -> node.get("leader").asBoolean() && node.get("role").asText().equals("storage"))
        .map(node -> getHost(launcher.findNode(node.get("id").asText()).orElseThrow()))
        .toList();
  }

  private static String getHost(LocalNode node) {
    return Addresses.parse(node.getConfig().listenAddress()).getHost();
  }

  private static String formatHost(int index) {
    return "127.0.0." + (11 + index);
  }
}

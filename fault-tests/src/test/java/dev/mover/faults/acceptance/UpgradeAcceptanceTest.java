package dev.mover.faults.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.cli.cluster.LocalCluster;
import dev.mover.cli.cluster.LocalNode;
import dev.mover.faults.fixture.BackgroundClient;
import dev.mover.faults.fixture.FeedConsumer;
import dev.mover.faults.fixture.GatewayClient;
import dev.mover.faults.fixture.GitClient;
import dev.mover.faults.fixture.Polling;
import dev.mover.faults.fixture.TestCluster;
import dev.mover.faults.injection.NodeDisk;
import dev.mover.protocol.FeatureLevel;
import dev.mover.runtime.config.NodeRole;
import dev.mover.volume.nbd.NbdClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Upgrades a cluster of the previous release one node at a time, under clients that never retry.
 * The system property {@value #LAUNCHER_PROPERTY} names that release's {@code bin/mover}.
 */
@EnabledIfSystemProperty(named = UpgradeAcceptanceTest.LAUNCHER_PROPERTY, matches = ".+")
final class UpgradeAcceptanceTest {
  static final String LAUNCHER_PROPERTY = "mover.previousLauncher";
  private static final String IDLE_NAME = "acme/idle";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final Map<String, GitClient> writers = new HashMap<>();
  private TestCluster previous;
  private TestCluster current;
  private LocalCluster nodes;

  /** Like a load balancer, it leads to a gateway that is not being restarted. */
  private volatile GatewayClient gateway;

  @ParameterizedTest
  @ValueSource(
      strings = {"STORAGE DIRECTORY COORDINATOR GATEWAY", "GATEWAY COORDINATOR DIRECTORY STORAGE"})
  void heldMoveNamesAndWritesSurviveARollingUpgrade(String roleOrder) throws IOException {
    Path clusterDirectory = directory.resolve("cluster");
    previous =
        TestCluster.startWithLauncher(
            clusterDirectory,
            System.getProperty(LAUNCHER_PROPERTY),
            "--namespaces=2",
            "--gateways=2",
            "--set=sweep.oldCopyRetention=0s");
    current = TestCluster.attach(clusterDirectory);
    nodes = LocalCluster.open(clusterDirectory);
    gateway = previous.getGateway(0);
    try {
      GatewayClient revoked = gateway.createToken("admin", "*");
      gateway.postJson("/tokens/revoke", Map.of("token", revoked.token()));
      upgradeUnderLoad(Arrays.stream(roleOrder.split(" ", -1)).map(NodeRole::valueOf).toList());
      assertWrites();
      assertThat(gateway.postJson("/sweeps", Map.of()).toString()).doesNotContain("DIVERGED");

      assertReflogAndPolicySurviveAMove("acme/resident", "ns-1");
      assertRebuildRestoresNames();
      assertThat(revoked.sendRequest("GET", "/api/v1/nodes", "").statusCode()).isEqualTo(401);
      assertWrites();
    } finally {
      nodes.kill();
    }
  }

  private void upgradeUnderLoad(List<NodeRole> roles) throws IOException {
    List<IntConsumer> operations = new ArrayList<>();
    for (String name : List.of("acme/held", "acme/moving", "acme/resident")) {
      operations.add(createWriter(name, name.equals("acme/resident") ? "ns-2" : "ns-1"));
    }
    operations.add(index -> gateway.postJson("/repositories", Map.of("name", "created/" + index)));
    operations.add(index -> moveResource("acme/moving", index % 2 == 0 ? "ns-2" : "ns-1"));
    gateway.postJson("/repositories", Map.of("name", IDLE_NAME));
    operations.add(createVolumeWriter("acme/disk"));
    List<Path> oldReplicas = previous.getReplicaPaths("repo", "acme/held", "ns-1");
    String moveId =
        previous
            .runMover("move", "start", "acme/held", "--to", "ns-2", "--hold", "--wait")
            .get("id")
            .asText();
    try (Closer closer = Closer.create()) {
      List<BackgroundClient> clients =
          operations.stream().map(UpgradeAcceptanceTest::startClient).toList();
      clients.forEach(client -> closer.register(client::close));
      for (NodeRole role : roles) {
        for (LocalNode node : nodes.getNodes(role)) {
          upgradeNode(node, clients);
          assertThat(current.getMoveState(moveId)).as("after " + node.getId()).isEqualTo("HELD");
          assertFeedReportsChange("feed/" + node.getId());
        }
      }
      Polling.waitUntil(
          "every group has the current feature level",
          () ->
              gateway.getJson("/directory").findValues("featureLevel").stream()
                  .allMatch(level -> level.asInt() == FeatureLevel.CURRENT));
      assertThat(new FeedConsumer(gateway, 100).readItems()).doesNotContain("UPDATED " + IDLE_NAME);
      current.runMover("move", "release", moveId, "--wait");
      Polling.waitUntil(
          "the sweep has completed the move",
          () -> {
            gateway.postJson("/sweeps", Map.of());
            return current.getMoveState(moveId).equals("COMPLETED");
          });
      assertThat(oldReplicas).hasSize(3).allSatisfy(replica -> assertThat(replica).doesNotExist());
      clients.forEach(BackgroundClient::awaitProgress);
    }
  }

  /** The repository was created and written by the previous release. */
  private void assertReflogAndPolicySurviveAMove(String name, String destination) {
    current.runMover("repo", "policy", name, "--protect", "refs/heads/main");
    GitClient writer = writers.get(name);
    String commitId = writer.commitRandomFile(100);
    writer.runGit("push", gateway.getRepositoryUrl(name), "HEAD");
    moveResource(name, destination);

    assertThat(current.runMover("repo", "reflog", name).at("/0/newId").asText())
        .isEqualTo(commitId);
    assertThat(
            writer.tryGit("push", "--force", gateway.getRepositoryUrl(name), "HEAD^:main").stderr())
        .contains("protected");
  }

  private void assertFeedReportsChange(String name) {
    String path = "/repositories/changes";
    String cursor = gateway.postJson(path, Map.of()).get("cursor").asText();
    gateway.postJson("/repositories", Map.of("name", name, "namespace", "ns-1"));
    String page = gateway.postJson(path, Map.of("cursor", cursor)).toString();
    assertThat(page).containsAnyOf(name + "\",\"type\":\"UPDATED\"", "\"namespace\":\"ns-1\"");
  }

  private void upgradeNode(LocalNode node, List<BackgroundClient> clients) throws IOException {
    gateway = previous.getGateway(nodes.getNodes(NodeRole.GATEWAY).indexOf(node) == 0 ? 1 : 0);
    clients.forEach(BackgroundClient::awaitProgress);
    nodes.stopNode(node.getId());
    nodes.start();
  }

  /** The previous release has stored the names and the revocation. */
  private void assertRebuildRestoresNames() throws IOException {
    Polling.waitUntil(
        "the namespaces hold every name and revocation",
        () -> current.runMover("directory", "show").get("rebuildable").asBoolean());
    List<String> names = current.runMover("repo", "list").findValuesAsText("name");
    for (LocalNode node : nodes.getNodes(NodeRole.DIRECTORY)) {
      nodes.killNode(node.getId());
    }
    for (LocalNode node : nodes.getNodes(NodeRole.DIRECTORY)) {
      new NodeDisk(node.getConfig().dataDirectory()).wipeData();
      nodes.startNode(node.getId());
    }
    current.runMover("directory", "rebuild");
    assertThat(current.runMover("repo", "list").findValuesAsText("name")).isEqualTo(names);
  }

  private IntConsumer createWriter(String name, String namespace) {
    gateway.postJson("/repositories", Map.of("name", name, "namespace", namespace));
    GitClient writer = GitClient.initRepository(directory, gateway.getRepositoryUrl(name));
    writer.pushCommit(100);
    writers.put(name, writer);
    return index -> {
      writer.commitRandomFile(index % 100 == 0 ? 2 << 20 : 100);
      writer.runGit("push", gateway.getRepositoryUrl(name), "HEAD");
    };
  }

  /** Each call closes, reopens, attaches, reads and overwrites the volume. Some also move it. */
  private IntConsumer createVolumeWriter(String name) {
    gateway.postJson("/volumes", Map.of("name", name, "namespace", "ns-1", "sizeBytes", 1 << 20));
    byte[] content = new byte[20_000];
    return index -> {
      gateway.postJson("/volumes/close", Map.of("name", name));
      gateway.postJson("/volumes/reopen", Map.of("name", name));
      try (NbdClient client = NbdClient.connect(URI.create(gateway.attachVolume(name).nbdUri()))) {
        assertThat(client.read(0, content.length)).isEqualTo(content);
        Arrays.fill(content, (byte) index);
        client.write(0, content);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      if (index % 4 == 0) {
        moveResource(name, index % 8 == 0 ? "ns-2" : "ns-1");
      }
    };
  }

  private void moveResource(String name, String namespace) {
    String id =
        gateway.postJson("/moves", Map.of("name", name, "to", namespace)).get("id").asText();
    assertThat(gateway.getJson("/moves/" + id + "?waitMillis=60000").get("state").asText())
        .isIn("SWITCHED", "COMPLETED");
    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(500));
  }

  private void assertWrites() {
    writers.forEach(
        (name, writer) ->
            assertThat(
                    GitClient.cloneRepository(directory, gateway.getRepositoryUrl(name)).getHead())
                .isEqualTo(writer.getHead()));
  }

  private static BackgroundClient startClient(IntConsumer operation) {
    return new BackgroundClient(
        index -> {
          operation.accept(index);
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
        });
  }
}

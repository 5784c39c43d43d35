package dev.mover.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.cli.api.ApiClient;
import dev.mover.cli.cluster.LocalCluster;
import dev.mover.runtime.config.Settings;
import dev.mover.runtime.tls.TlsTrust;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Operator commands against real node processes. */
final class ClusterLifecycleTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private CommandRunner runner;
  private Path image;

  @BeforeEach
  void startCluster() throws IOException {
    runner = new CommandRunner(directory.resolve("cluster"));
    runner.runJson("cluster up --namespaces 1 --gateways 2 --set sweep.oldCopyRetention=0s");
    byte[] content = new byte[3 << 20];
    new Random(1).nextBytes(content);
    image = Files.write(directory.resolve("source.img"), content);
    runner.runJson("volume import " + image + " --name acme/disk");
  }

  @AfterEach
  void killCluster() throws IOException {
    LocalCluster.open(runner.clusterDirectory()).kill();
  }

  @Test
  void restartKeepsPortsSettingsAndData() throws IOException {
    LocalCluster cluster = LocalCluster.open(runner.clusterDirectory());
    JsonNode initialStatus = runner.runJson("cluster status");
    assertThat(runner.runJson("cluster up").findValues("pid"))
        .isEqualTo(initialStatus.findValues("pid"));
    runner.assertFailure("cluster up --set sweep.interval=1m", 1, "cluster down");
    runner.assertFailure(
        "node run --config " + cluster.getNode("directory-1").getConfigFile(),
        1,
        "in use by another running node");

    cluster.killNode("gateway-1");
    assertThat(runner.runJson("volume list").findValuesAsText("name")).containsExactly("acme/disk");
    runner.runJson("cluster start-node gateway-1");
    assertThat(
            ApiClient.isHealthy(
                cluster.getGatewayUrls().getFirst().resolve("/healthz"), TlsTrust.SYSTEM))
        .isTrue();

    cluster.kill();
    assertThat(runner.runJson("cluster up").findValues("address"))
        .isEqualTo(initialStatus.findValues("address"));
    assertThat(cluster.getSettings().get(Settings.SWEEP_OLD_COPY_RETENTION)).isZero();
    assertVolumeIsIntact();

    assertThat(runner.runJson("cluster down").findValues("pid")).allMatch(JsonNode::isNull);
    assertThat(cluster.getNodes())
        .allSatisfy(
            node ->
                assertThat(node.getLogFile()).content().contains("Stopped node " + node.getId()));
  }

  @Test
  void namespaceIsAddedAndAnotherIsDrainedAndRemoved() throws IOException {
    runner.runJson("repo create acme/web");
    runner.runJson("namespace add ns-2");
    runner.assertFailure("move start acme/web --to ns-1", 1, "ns-1");
    runner.assertFailure("namespace remove ns-1", 1, "ns-1");

    JsonNode cancelledMove = runner.runJson("move start acme/disk --to ns-2 --hold --wait");
    assertThat(cancelledMove.get("state").asText()).isEqualTo("HELD");
    assertThat(
            runner.runJson("move cancel " + cancelledMove.get("id").asText()).get("state").asText())
        .isEqualTo("ABORTED");
    String releasedId =
        runner.runJson("move start acme/web --to ns-2 --hold --wait").get("id").asText();
    assertThat(runner.runJson("move release " + releasedId + " --wait").get("state").asText())
        .isEqualTo("SWITCHED");

    assertThat(runner.runJson("drain start ns-1 --wait").get("remainingCount").asInt()).isZero();
    runner.runJson("sweep run");
    assertThat(runner.runJson("move list --state completed")).hasSize(2);
    assertThat(runner.runJson("volume show acme/disk").get("copies").findValuesAsText("namespace"))
        .containsExactly("ns-2");
    runner.runJson("namespace remove ns-1");
    assertThat(runner.runJson("cluster up").findValuesAsText("namespace")).doesNotContain("ns-1");
    assertVolumeIsIntact();
  }

  @Test
  void deadStorageAndDirectoryNodesAreReplaced() throws IOException {
    for (String id : List.of("ns-1-storage-1", "directory-1")) {
      LocalCluster.open(runner.clusterDirectory()).killNode(id);
      runner.runJson("node replace " + id);
    }
    runner.runJson("cluster down");
    assertThat(runner.runJson("cluster up").findValuesAsText("id"))
        .contains("ns-1-storage-4", "directory-4")
        .doesNotContain("ns-1-storage-1", "directory-1");
    assertVolumeIsIntact();
  }

  private void assertVolumeIsIntact() throws IOException {
    Path exported = directory.resolve("exported.img");
    runner.runJson("volume export acme/disk " + exported);
    assertThat(Files.mismatch(exported, image)).isEqualTo(-1);
  }
}

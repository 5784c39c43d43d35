package dev.mover.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.cli.cluster.ClusterSpec;
import dev.mover.cli.cluster.LocalCluster;
import dev.mover.runtime.config.Settings;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The behavior of commands while no node runs. */
final class CommandLineTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "repo | Missing required subcommand",
        "repo craete acme/web | create",
        "move start acme/web | --to",
        "move list --state DONE | SWITCHED",
        "volume create acme/disk --size big | is not a size",
        "token create --scope root --resource * | --scope",
        "drain start ns-1 --concurrency 0 | positive integer",
        "cluster up --replicas 2 | 1 or 3",
        "cluster up --set sweep.intervall=1h | sweep.intervall",
        "cluster up --set move.maxPause=soon | move.maxPause",
        "node force-recover directory-1 | --accept-data-loss"
      })
  void usageErrorsExitWithStatusTwoAndCreateNothing(String commandLine, String expectedMessage) {
    new CommandRunner(directory).assertFailure(commandLine, 2, expectedMessage);
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void failedOperationsExitWithStatusOne() throws IOException {
    CommandRunner runner = new CommandRunner(directory);
    runner.assertFailure("repo list", 1, "is not a cluster directory");
    runner.assertFailure(
        "node run --config " + directory.resolve("missing.json"), 1, "missing.json: no such file");
    LocalCluster.create(directory, ClusterSpec.DEFAULT);
    runner.assertFailure("repo create acme/web", 1, "check that the cluster is running");
    runner.assertFailure(
        "drain start ns-1 --max-bandwidth 1MiB/s", 1, "check that the cluster is running");
    runner.assertFailure("move show acme/web", 1, "is not the id of a move");
    runner.assertFailure("drain show ..", 1, "is not the id of");
    runner.assertFailure("cluster start-node unknown", 1, "no node 'unknown'");
    runner.assertFailure("cluster up --namespaces 5", 1, "the existing cluster has 3");
    assertThat(runner.runCommand("repo list --json").standardOutput()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--json cluster status",
        "cluster --json status",
        "cluster status --json",
        "--json cluster status --json"
      })
  void statusOfStoppedClusterAcceptsJsonOptionAnywhere(String commandLine) throws IOException {
    LocalCluster.create(directory, new ClusterSpec(1, 2, 2, 3, Settings.DEFAULTS));
    JsonNode status = new CommandRunner(directory).runCommand(commandLine).parseJson();
    assertThat(status.get("gatewayUrls")).hasSize(2);
    assertThat(status.get("nodes"))
        .hasSize(10)
        .allSatisfy(
            node -> {
              assertThat(node.fieldNames())
                  .toIterable()
                  .contains("id", "role", "namespace", "pid", "dataDirectory", "leader");
              assertThat(node.get("pid").isNull()).isTrue();
            });
  }

  @Test
  void rebuildGroupRefusesALogOwnedByAnotherUser() throws IOException {
    LocalCluster cluster = LocalCluster.create(directory, ClusterSpec.DEFAULT);
    Path dataDirectory = cluster.getNode("ns-1-storage-1").getConfig().dataDirectory();
    Path logDirectory = Files.createDirectories(dataDirectory.resolve("log"));
    assumeTrue(Files.getAttribute(logDirectory, "unix:uid").equals(0), "chown requires root");
    Files.setAttribute(logDirectory, "unix:uid", 1);
    new CommandRunner(directory)
        .assertFailure("node rebuild-group ns-1-storage-1 --accept-data-loss", 1, "as that user");
    assertThat(logDirectory).isEmptyDirectory();
  }

  @Test
  void replaceIsRefusedWhileTheGroupHasAnUnfinishedReplacement() throws IOException {
    LocalCluster.create(directory, ClusterSpec.DEFAULT).createReplacement("ns-1-storage-1");
    new CommandRunner(directory)
        .assertFailure("node replace ns-1-storage-2", 1, "--new-id ns-1-storage-4");
    assertThat(LocalCluster.open(directory).getNamespaceNodes("ns-1")).hasSize(4);
  }

  @Test
  void emptyClusterOptionIsAUsageError() {
    new CommandRunner(Path.of("")).assertFailure("cluster status", 2, "must not be empty");
  }

  @Test
  void helpCommandPrintsUsage() {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output);
    assertThat(MoverCommand.execute(writer, writer, "help", "drain", "start")).isZero();
    assertThat(output.toString()).contains("--max-bandwidth");
  }

  @Test
  void completionScriptCoversEveryCommandGroup() {
    assertThat(new CommandRunner(directory).runCommand("completion").standardOutput())
        .contains("--max-bandwidth", "force-recover", "set-head");
  }
}

package dev.mover.faults.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.cli.cluster.ClusterSpec;
import dev.mover.cli.cluster.LocalCluster;
import dev.mover.cli.cluster.LocalNode;
import dev.mover.faults.fixture.GatewayClient;
import dev.mover.faults.fixture.GitClient;
import dev.mover.faults.fixture.Polling;
import dev.mover.faults.fixture.Processes;
import dev.mover.faults.fixture.QemuIo;
import dev.mover.faults.fixture.TestCluster;
import dev.mover.runtime.config.NodeConfig;
import dev.mover.runtime.config.NodeRole;
import dev.mover.runtime.config.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Starts a cluster on the data directories that {@code create-data-fixture} saved for a release.
 */
final class StoredFormatTest {
  private static final Settings SETTINGS =
      Settings.DEFAULTS
          .with("sweep.oldCopyRetention", "0s")
          .with("sweep.deletedRetention", "36500d");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  static List<Path> listArchives() throws IOException {
    return MoreFiles.listFiles(Path.of("src/test/resources/data-fixtures"));
  }

  @ParameterizedTest
  @MethodSource("listArchives")
  void opensEverythingThatAReleaseStored(Path archive) throws IOException {
    Processes.runCommand(
            List.of("tar", "-xzf", archive.toString(), "-C", directory.toString()), Map.of())
        .assertSuccess();
    LocalCluster cluster = createCluster();
    try {
      cluster.start();
      GatewayClient gateway =
          new GatewayClient(
              cluster.getGatewayUrls().getFirst().toString(), readValue("admin.token"));
      String nbdAddress = cluster.getNodes(NodeRole.GATEWAY).getFirst().getConfig().nbdAddress();
      QemuIo volume = new QemuIo("nbd://" + nbdAddress + "/" + readValue("export.name"));

      assertRepositories(gateway);
      assertVolumeContent(volume);
      assertThat(
              gateway
                  .withToken(readValue("revoked.token"))
                  .sendRequest("GET", "/api/v1/nodes", "")
                  .body())
          .contains("revoked");
      assertThat(gateway.getJson("/events").findValuesAsText("action")).contains("token.revoke");
      Polling.waitUntil(
          "the namespaces hold every name and revocation",
          () -> gateway.getJson("/directory").get("rebuildable").asBoolean());
      if (Files.exists(directory.resolve("import-state"))) {
        continueImportsAndExports(TestCluster.attach(cluster.getDirectory()), gateway);
      }
      completeMoves(gateway);
      assertVolumeContent(volume);
    } finally {
      cluster.kill();
    }
  }

  /** The nodes get unused ports, and dial those in place of the stored addresses. */
  private LocalCluster createCluster() throws IOException {
    LocalCluster cluster =
        LocalCluster.create(directory.resolve("cluster"), new ClusterSpec(2, 1, 1, 1, SETTINGS));
    Map<String, String> overrides = new HashMap<>();
    for (Path stored : MoreFiles.listFiles(directory.resolve("nodes"))) {
      NodeConfig config = cluster.getNode(stored.getFileName().toString()).getConfig();
      Files.move(
          stored.resolve("data"), config.dataDirectory(), StandardCopyOption.REPLACE_EXISTING);
      overrides.put(Files.readString(stored.resolve("address")).strip(), config.listenAddress());
    }
    for (LocalNode node : cluster.getNodes()) {
      node.updateConfig(config -> config.setAddressOverrides(overrides));
    }
    for (String name : List.of("cluster.secret", "admin.token")) {
      Files.writeString(cluster.getDirectory().resolve(name), readValue(name));
    }
    return cluster;
  }

  private void assertRepositories(GatewayClient gateway) throws IOException {
    GitClient clone = GitClient.cloneRepository(directory, gateway.getRepositoryUrl("acme/web"));
    assertThat(clone.runGit("ls-remote", "origin")).isEqualTo(readValue("refs.txt"));
    clone.runGit("fsck", "--strict");
    clone.pushCommit(1024);
    assertThat(gateway.getJson("/repositories/show?name=acme/deleted").get("closed").asBoolean())
        .isTrue();
    gateway.postJson("/repositories/restore", Map.of("name", "acme/deleted"));
  }

  /** Only the stored baseline tells a deletion in the source from a ref that mover has gained. */
  private void continueImportsAndExports(TestCluster cluster, GatewayClient gateway)
      throws IOException {
    Path sources = directory.resolve("sources").toRealPath();
    Path state = directory.resolve("import-state");
    for (Path file : MoreFiles.listFiles(state)) {
      Files.writeString(
          file, Files.readString(file).replace(readValue("sources.path"), sources.toString()));
    }
    String source = sources.resolve("imported.git").toString();
    assertExportsRestore(cluster, gateway, "stored", listRefs(source));

    runGit("-C", source, "tag", "--delete", "first");
    runGit("-C", source, "tag", "third", "main");
    assertThat(
            cluster
                .runMover(
                    "repo", "import", sources.toString(), "--name=acme", "--state-dir=" + state)
                .findValuesAsText("status"))
        .containsExactlyInAnyOrder("FINALIZED", "IMPORTED");
    assertThat(listRefs(gateway.getRepositoryUrl("acme/imported"))).isEqualTo(listRefs(source));

    for (String format : List.of("bare", "bundle")) {
      Path export = directory.resolve(format + "-export");
      cluster.runMover("repo", "export", "--format=" + format, "--to=" + export);
    }
    assertThat(directory.resolve("bundle-export/acme/imported@bundles/000003.bundle")).exists();
    assertExportsRestore(cluster, gateway, "updated", listRefs(source));
  }

  private void assertExportsRestore(
      TestCluster cluster, GatewayClient gateway, String prefix, String expectedRefs) {
    Path unbundled = directory.resolve(prefix + "-unbundled");
    cluster.runMover(
        "repo", "unbundle", directory.resolve("bundle-export").toString(), "--to=" + unbundled);
    for (Path export : List.of(directory.resolve("bare-export"), unbundled)) {
      String name = prefix + "/" + export.getFileName();
      cluster.runMover(
          "repo",
          "import",
          export.toString(),
          "--name=" + name,
          "--state-dir=" + directory.resolve("restore-state"));
      assertThat(listRefs(gateway.getRepositoryUrl(name + "/acme/imported")))
          .isEqualTo(expectedRefs);
    }
  }

  private static String listRefs(String url) {
    return runGit("ls-remote", "--symref", url);
  }

  @CanIgnoreReturnValue
  private static String runGit(String... arguments) {
    return Processes.runCommand(Lists.asList("git", arguments), Map.of("no_proxy", "127.0.0.1"))
        .assertSuccess();
  }

  private static void assertVolumeContent(QemuIo volume) {
    volume.runCommands("read -P 1 0 32k", "read -P 2 32k 64k", "read -P 0 96k 8096k");
  }

  /** The sweep checks the stored digests and checksums of the old and the current copies. */
  private void completeMoves(GatewayClient gateway) throws IOException {
    String heldMove = "/moves/" + readValue("held-move.id");
    gateway.postJson(heldMove + "/release", Map.of());
    for (String move : List.of(heldMove, "/moves/" + readValue("switched-move.id"))) {
      Polling.waitUntil(
          move + " is completed",
          () -> {
            gateway.postJson("/sweeps", Map.of());
            return gateway.getJson(move).get("state").asText().equals("COMPLETED");
          });
    }
  }

  private String readValue(String fileName) throws IOException {
    return Files.readString(directory.resolve(fileName)).strip();
  }
}

package dev.mover.faults.acceptance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.MoreFiles;
import dev.mover.cli.cluster.LocalCluster;
import dev.mover.cli.cluster.LocalNode;
import dev.mover.faults.fixture.GatewayClient;
import dev.mover.faults.fixture.GitClient;
import dev.mover.faults.fixture.Polling;
import dev.mover.faults.fixture.SshUser;
import dev.mover.faults.fixture.TestCluster;
import dev.mover.faults.injection.NodeDisk;
import dev.mover.protocol.FeatureLevel;
import dev.mover.runtime.config.NodeRole;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Takes one repository with every kind of state that a code host relies on through moves, repairs,
 * restarts, a rebuild of the directory, and an export and restore.
 */
final class HostStateAcceptanceTest {
  private static final String NAME = "acme/web";
  private static final String[] CLUSTER_OPTIONS = {
    "--namespaces=2", "--gateways=2", "--set=sweep.oldCopyRetention=0s", "--set=scrub.interval=3s"
  };

  /** More than the manifest holds of the LFS index and of the reflog. */
  private static final int ENTRY_COUNT = 70;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private TestCluster cluster;
  private LocalCluster nodes;
  private GatewayClient admin;
  private GatewayClient tokenUser;
  private SshUser keyUser;
  private SshUser removedKeyUser;
  private GitClient writer;
  private String prunedId;
  private JsonNode expectedPolicy;
  private List<String> expectedReflog;

  @AfterEach
  void stopCluster() throws IOException {
    if (nodes != null) {
      nodes.kill();
    }
  }

  @Test
  void stateOfANewClusterSurvivesEveryOperation() throws IOException {
    createRepository(TestCluster.start(directory.resolve("cluster"), CLUSTER_OPTIONS));
    createState();
    assertStateSurvivesEveryOperation();
  }

  /** A previous release that has SSH also has the other state, and then creates it. */
  @Test
  @EnabledIfSystemProperty(named = UpgradeAcceptanceTest.LAUNCHER_PROPERTY, matches = ".+")
  void stateOfAnUpgradedClusterSurvivesEveryOperation() throws IOException {
    String launcher = System.getProperty(UpgradeAcceptanceTest.LAUNCHER_PROPERTY);
    createRepository(
        TestCluster.startWithLauncher(directory.resolve("cluster"), launcher, CLUSTER_OPTIONS));
    if (nodes.getSshUrls().isEmpty()) {
      upgradeNodes();
      createState();
    } else {
      createState();
      upgradeNodes();
    }
    assertStateSurvivesEveryOperation();
  }

  private void assertStateSurvivesEveryOperation() throws IOException {
    assertState("before any operation");
    moveRepository("ns-2");
    assertState("after a move");
    repairEveryReplica("ns-2");
    restartNodes();
    assertState("after a repair of each replica and a restart");
    moveRepository("ns-1");
    assertState("after a move of the repaired replicas");
    rebuildDirectory();
    assertState("after a rebuild of the directory");
    for (String format : List.of("bare", "bundle")) {
      exportAndRestore(format);
      assertState("after a restore from the format " + format);
    }
  }

  /** Pushes the commit that {@link #createState} prunes. */
  private void createRepository(TestCluster started) throws IOException {
    cluster = TestCluster.attach(directory.resolve("cluster"));
    nodes = LocalCluster.open(directory.resolve("cluster"));
    admin = started.getGateway(0);
    admin.postJson("/repositories", Map.of("name", NAME, "namespace", "ns-1"));
    admin.postJson("/repositories", Map.of("name", "other/web"));
    writer = GitClient.initRepository(directory, admin.getRepositoryUrl(NAME));
    writer.pushCommit(100);
    prunedId = writer.pushCommit(100);
  }

  private void upgradeNodes() throws IOException {
    for (LocalNode node : nodes.getNodes()) {
      nodes.stopNode(node.getId());
      nodes.start();
    }
    Polling.waitUntil(
        "every group has the current feature level",
        () ->
            admin.getJson("/directory").findValues("featureLevel").stream()
                .allMatch(level -> level.asInt() == FeatureLevel.CURRENT));
    // A local cluster gets its SSH ports only while every node is stopped.
    nodes.stop();
    cluster.runMover("cluster", "up");
    nodes = LocalCluster.open(directory.resolve("cluster"));
  }

  private void createState() throws IOException {
    JsonNode token =
        cluster.runMover("token", "create", "--scope=write", "--resource=acme/*", "--subject=bob");
    tokenUser = admin.withToken(token.get("token").asText());
    keyUser = SshUser.create(directory, admin);
    keyUser.addKey(admin, "ada", "write", "acme/*");
    removedKeyUser = SshUser.create(directory, admin);
    admin.postJson(
        "/ssh-keys/remove",
        Map.of("key", removedKeyUser.addKey(admin, "eve", "read", "*").get("id")));

    writer.runGit("config", "core.sshCommand", keyUser.getCommand());
    writer.runGit("reset", "--hard", "HEAD^");
    writer.runGit("lfs", "install", "--local");
    writer.runGit("lfs", "track", "*.bin");
    for (int index = 0; index < ENTRY_COUNT; index++) {
      Files.writeString(writer.directory().resolve(index + ".bin"), "x".repeat(index * 5000 + 1));
    }
    writer.runGit("add", ".");
    writer.commitRandomFile(100);
    writer.runGit("push", "--force", getSshUrl(), "HEAD");
    writer.commitRandomFile(100);
    writer.runGit("push", "origin", "HEAD:refs/pull/1/head");
    writer.runGit("reset", "--hard", "HEAD^");
    Stream<String> refspecs =
        IntStream.range(0, ENTRY_COUNT).mapToObj(index -> "HEAD:refs/tags/v" + index);
    writer.runGit(
        Stream.concat(Stream.of("push", tokenUser.getRepositoryUrl(NAME)), refspecs)
            .toArray(String[]::new));
    cluster.runMover("repo", "gc", NAME, "--prune=0s", "--wait");
    cluster.runMover(
        "repo",
        "policy",
        NAME,
        "--protect=refs/heads/main",
        "--hide=refs/pull/*",
        "--max-blob-size=1KiB");

    expectedPolicy = readPolicy();
    expectedReflog = readReflog(admin);
    assertThat(expectedReflog)
        .hasSizeGreaterThan(ENTRY_COUNT)
        .anyMatch(entry -> entry.contains("ada refs/heads/main " + prunedId));
  }

  /** Ends with a push of each user, so that every later step also covers newer entries. */
  private void assertState(String step) throws IOException {
    assertThat(readReflog(admin)).as("reflog " + step).isEqualTo(expectedReflog);
    assertThat(readPolicy()).as("policy " + step).isEqualTo(expectedPolicy);
    assertThat(writer.runGit("ls-remote", "origin")).as(step).contains("refs/pull/1/head");
    assertThat(readReflog(tokenUser)).as(step).noneMatch(entry -> entry.contains("refs/pull/"));
    assertThat(removedKeyUser.trySsh("-T", nodes.getSshUrls().getLast().toString()).assertFailure())
        .as(step)
        .contains("Permission denied");
    assertContent(step);
    assertUser(step, "ada", getSshUrl());
    assertUser(step, "bob", tokenUser.getRepositoryUrl(NAME));
    expectedReflog = readReflog(admin);
  }

  private void assertContent(String step) throws IOException {
    GitClient clone = keyUser.cloneRepository(getSshUrl(), 2);
    clone.runGit("lfs", "install", "--local");
    clone.runGit("lfs", "pull");
    assertThat(clone.getHead()).as(step).isEqualTo(writer.getHead());
    for (String file : writer.runGit("ls-files").lines().toList()) {
      assertThat(Files.mismatch(clone.directory().resolve(file), writer.directory().resolve(file)))
          .as("first differing offset of %s %s", file, step)
          .isNegative();
    }
    assertThat(clone.tryGit("fetch", "origin", prunedId).assertFailure())
        .as(step)
        .contains("not our ref");
  }

  private void assertUser(String step, String subject, String url) {
    assertThat(writer.runGit("ls-remote", url)).as(step).doesNotContain("refs/pull/");
    writer.tryGit("ls-remote", url.replace(NAME, "other/web")).assertFailure();
    assertRefusedPush(url, "+HEAD^:refs/heads/main", "is protected");
    assertRefusedPush(url, "HEAD:refs/pull/2/head", "is hidden");
    writer.commitRandomFile(2000);
    assertRefusedPush(url, "HEAD", "size limit");
    writer.runGit("reset", "--hard", "HEAD^");
    String oldId = writer.getHead();
    String newId = writer.commitRandomFile(100);
    writer.runGit("push", url, "HEAD");
    assertThat(readReflog(admin).getFirst())
        .as(step)
        .endsWith(String.join(" ", subject, "refs/heads/main", oldId, newId));
  }

  private void assertRefusedPush(String url, String refspec, String reason) {
    assertThat(writer.tryGit("push", url, refspec).assertFailure()).contains(reason);
  }

  private void moveRepository(String namespace) {
    String moveId = cluster.moveResource(NAME, namespace);
    Polling.waitUntil(
        "the old copy is deleted",
        () -> {
          admin.postJson("/sweeps", Map.of());
          return admin.getJson("/moves/" + moveId).get("state").asText().equals("COMPLETED");
        });
  }

  /** The last replica is repaired from the two that were repaired before it. */
  private void repairEveryReplica(String namespace) throws IOException {
    List<Path> replicas = cluster.getReplicaPaths("repo", NAME, namespace);
    for (Path file : MoreFiles.listFiles(replicas.get(0).resolve("objects/pack"))) {
      Files.delete(file);
    }
    awaitRepair(replicas.get(0));
    for (Path file : MoreFiles.listFiles(replicas.get(1).resolve("objects/pack"))) {
      flipMiddleByte(file);
    }
    awaitRepair(replicas.get(1));
    Files.delete(replicas.get(2).resolve("mover-state"));
    awaitRepair(replicas.get(2));
  }

  private static void flipMiddleByte(Path path) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(file.length() / 2);
      int value = file.read();
      file.seek(file.length() / 2);
      file.write(~value);
    }
  }

  private void awaitRepair(Path replica) {
    LocalNode node =
        nodes.getNodes(NodeRole.STORAGE).stream()
            .filter(member -> replica.startsWith(member.getConfig().dataDirectory()))
            .findAny()
            .orElseThrow();
    Polling.waitUntil(
        replica + " is repaired",
        () -> {
          try {
            return Files.readString(node.getLogFile(), ISO_8859_1).contains("Repaired " + replica);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  private void restartNodes() throws IOException {
    nodes.kill();
    nodes.start();
  }

  private void rebuildDirectory() throws IOException {
    Polling.waitUntil(
        "the namespaces hold every name and key",
        () -> admin.getJson("/directory").get("rebuildable").asBoolean());
    nodes.kill();
    for (LocalNode node : nodes.getNodes(NodeRole.DIRECTORY)) {
      new NodeDisk(node.getConfig().dataDirectory()).wipeData();
    }
    for (LocalNode node : nodes.getNodes()) {
      nodes.startNode(node.getId());
    }
    cluster.runMover("directory", "rebuild");
    Polling.waitUntil(
        "the gateways serve", () -> writer.tryGit("ls-remote", getSshUrl()).exitStatus() == 0);
  }

  private void exportAndRestore(String format) {
    String export = directory.resolve("export-" + format).toString();
    cluster.runMover("repo", "export", NAME, "--to", export, "--format", format);
    cluster.runMover("repo", "delete", NAME);
    cluster.runMover("repo", "purge", NAME);
    if (format.equals("bundle")) {
      cluster.runMover("repo", "unbundle", export, "--to", export + "-unbundled");
      export += "-unbundled";
    }
    cluster.runMover("repo", "import", export, "--state-dir", export + "-state");
    List<String> restored = readReflog(admin);
    assertThat(restored).as("restored reflog").containsSequence(expectedReflog);
    expectedReflog = restored;
  }

  /** Leaves out the id, which a restore changes. */
  private JsonNode readPolicy() {
    return ((ObjectNode) admin.getJson("/repositories/policy?name=" + NAME)).without("id");
  }

  /** Leaves out the versions, which a restore changes. */
  private static List<String> readReflog(GatewayClient client) {
    List<String> entries = new ArrayList<>();
    for (JsonNode entry :
        client.getJson("/repositories/reflog?limit=10000&name=" + NAME).get("items")) {
      entries.add(
          String.join(
              " ",
              Stream.of("timeMillis", "subject", "ref", "oldId", "newId")
                  .map(field -> entry.get(field).asText())
                  .toList()));
    }
    return entries;
  }

  private String getSshUrl() {
    return nodes.getSshUrls().getLast() + "/" + NAME + ".git";
  }
}

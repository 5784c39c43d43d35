package dev.mover.faults.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.cli.api.ApiClient;
import dev.mover.cli.cluster.LocalCluster;
import dev.mover.cli.cluster.LocalNode;
import dev.mover.faults.fixture.BackgroundClient;
import dev.mover.faults.fixture.GatewayClient;
import dev.mover.faults.fixture.GitClient;
import dev.mover.faults.fixture.Polling;
import dev.mover.faults.fixture.QemuIo;
import dev.mover.faults.fixture.TestCluster;
import dev.mover.runtime.config.NodeRole;
import dev.mover.runtime.config.Settings;
import dev.mover.runtime.tls.TlsTrust;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** SIGTERM of one node at a time is invisible to clients, none of which retries. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class RollingRestartAcceptanceTest {
  private Path directory;
  private TestCluster cluster;
  private LocalCluster launcher;
  private GatewayClient gateway;

  @BeforeAll
  void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path temporaryDirectory)
      throws IOException {
    directory = temporaryDirectory;
    cluster =
        TestCluster.start(
            directory.resolve("cluster"),
            "--namespaces=2",
            "--set=gateway.shutdownDelay=10s",
            "--set=gateway.shutdownTimeout=2m",
            "--set=storage.shutdownTimeout=2m");
    launcher = LocalCluster.open(directory.resolve("cluster"));
    gateway = cluster.getGateway(0);
  }

  @AfterAll
  void stopCluster() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void restartingEveryNodeBehindTheGatewaysCausesNoClientError() throws IOException {
    gateway.postJson(
        "/volumes", Map.of("name", "acme/disk", "sizeBytes", 1 << 30, "namespace", "ns-1"));
    Map<String, GitClient> writers =
        Map.of(
            "acme/first", createRepository("acme/first", "ns-1"),
            "acme/second", createRepository("acme/second", "ns-2"),
            "acme/moving", createRepository("acme/moving", "ns-1"));
    GitClient reader = GitClient.initRepository(directory, gateway.getRepositoryUrl("acme/first"));

    try (QemuIo.Session volume = gateway.attachVolume("acme/disk").openSession();
        Closer closer = Closer.create()) {
      List<IntConsumer> operations = new ArrayList<>();
      writers
          .values()
          .forEach(
              writer ->
                  operations.add(index -> writer.pushCommit(index % 50 == 0 ? 2 << 20 : 100)));
      operations.add(_ -> reader.runGit("fetch", "origin"));
      operations.add(
          index -> {
            String range = "-P %d %dk 4k".formatted(index % 251, index % 1000 * 4);
            volume.runCommand("write " + range);
            volume.runCommand("read " + range);
          });
      operations.add(
          index -> gateway.postJson("/repositories", Map.of("name", "created/" + index)));
      operations.add(
          index -> cluster.moveResource("acme/moving", index % 2 == 0 ? "ns-2" : "ns-1"));
      List<BackgroundClient> clients =
          operations.stream()
              .map(
                  operation ->
                      new BackgroundClient(
                          index -> {
                            operation.accept(index);
                            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
                          }))
              .toList();
      clients.forEach(client -> closer.register(client::close));

      for (LocalNode node : launcher.getNodes()) {
        if (node.getConfig().role() != NodeRole.GATEWAY) {
          clients.forEach(BackgroundClient::awaitProgress);
          launcher.stopNode(node.getId());
          assertThat(node.getLogFile()).content().contains("Stopped node");
          launcher.start();
        }
      }
    }

    writers.forEach(
        (name, writer) ->
            assertThat(
                    GitClient.cloneRepository(directory, gateway.getRepositoryUrl(name)).getHead())
                .isEqualTo(writer.getHead()));
  }

  @Test
  void cloneInProgressSurvivesSigtermOfTheLeader() throws Exception {
    String commitId = createRepository("acme/large", "ns-1").pushCommit(64 << 20);
    HttpURLConnection fetch = openGitRequest(gateway, "acme/large", "git-upload-pack");
    fetch.getOutputStream().write(("0032want " + commitId + "\n00000009done\n").getBytes(UTF_8));
    try (InputStream response = fetch.getInputStream()) {
      assertThat(response.readNBytes(12)).asString(UTF_8).isEqualTo("0008NAK\nPACK");
      LocalNode leader = getLeader();
      leader.findProcess().orElseThrow().destroy();
      try {
        Polling.waitUntil(
            "another member leads",
            () ->
                cluster.listNodes().stream()
                    .anyMatch(
                        node ->
                            node.get("leader").asBoolean()
                                && node.path("namespace").asText().equals("ns-1")
                                && !node.get("id").asText().equals(leader.getId())));
        assertThat(response.transferTo(OutputStream.nullOutputStream())).isGreaterThan(64 << 20);
      } finally {
        launcher.stopNode(leader.getId());
        launcher.start();
      }
    }
  }

  @Test
  void cloneResumesOnTheNextLeaderAfterEachExit() throws Exception {
    GitClient writer = createRepository("acme/resumed", "ns-1");
    for (int index = 0; index < 40; index++) {
      writer.pushCommit(index % 10 == 0 ? 1 << 20 : 100);
    }
    writer.pushCommit(128 << 20);
    // The pack does not fit this spool, and so is streamed.
    Settings settings = launcher.getNodes(NodeRole.GATEWAY).getFirst().getConfig().settings();
    restartGateway(settings.with("gateway.maxSpoolSize", "1MiB"));
    GitClient reader = new GitClient(directory.resolve("resumed"));
    Process clone = reader.startTracedClone(gateway.getRepositoryUrl("acme/resumed"));
    try (InputStream pack = clone.getErrorStream()) {
      for (int byteCount : List.of(1 << 20, 56 << 20)) {
        pack.skipNBytes(byteCount);
        launcher.killNode(getLeader().getId());
        launcher.start();
      }
      pack.transferTo(OutputStream.nullOutputStream());
      assertThat(clone.waitFor()).isZero();
    } finally {
      clone.destroy();
      restartGateway(settings);
    }

    assertThat(reader.getHead()).isEqualTo(writer.getHead());
    reader.runGit("fsck", "--strict");
    assertThat(launcher.getNodes(NodeRole.GATEWAY).getFirst().getLogFile())
        .content()
        .contains("resumes at byte");
  }

  @Test
  void cloneThatReceivesItsPackNeedsNoStorageNode() throws Exception {
    GitClient writer = createRepository("acme/spooled", "ns-1");
    writer.pushCommit(128 << 20);
    GitClient reader = new GitClient(directory.resolve("spooled"));
    Process clone = reader.startTracedClone(gateway.getRepositoryUrl("acme/spooled"));
    try (InputStream pack = clone.getErrorStream()) {
      pack.skipNBytes(1 << 20);
      for (LocalNode member : launcher.getNamespaceNodes("ns-1")) {
        launcher.killNode(member.getId());
      }
      pack.transferTo(OutputStream.nullOutputStream());
      assertThat(clone.waitFor()).isZero();
    } finally {
      clone.destroy();
      launcher.start();
    }

    assertThat(reader.getHead()).isEqualTo(writer.getHead());
    reader.runGit("fsck", "--strict");
  }

  private void restartGateway(Settings settings) throws IOException {
    LocalNode node = launcher.getNodes(NodeRole.GATEWAY).getFirst();
    launcher.killNode(node.getId());
    node.updateConfig(config -> config.setSettings(settings));
    launcher.start();
  }

  @Test
  void gatewayFailsReadinessFirstAndFinishesRequestsInProgress() throws Exception {
    GitClient writer = createRepository("acme/web", "ns-1");
    String commitId = writer.pushCommit(100);
    String command = commitId + " " + "0".repeat(40) + " refs/heads/topic\0report-status";
    writer.runGit("push", "origin", "HEAD:refs/heads/topic");
    LocalNode node = launcher.getNodes(NodeRole.GATEWAY).getFirst();
    HttpURLConnection push = openGitRequest(gateway, "acme/web", "git-receive-pack");
    push.setChunkedStreamingMode(0);
    try {
      try (OutputStream body = push.getOutputStream()) {
        body.write("%04x%s".formatted(command.length() + 4, command).getBytes(UTF_8));
        body.flush();
        node.findProcess().orElseThrow().destroy();

        Polling.waitUntil(
            "readiness fails", () -> gateway.sendRequest("GET", "/readyz", "").statusCode() == 503);
        assertThat(writer.runGit("ls-remote", "origin")).contains("topic");
        Polling.waitUntil(
            "the gateway refuses new requests",
            () -> !ApiClient.isHealthy(URI.create(gateway.url() + "/healthz"), TlsTrust.SYSTEM));
        // Longer than the idle timeout that Jetty applies while it stops.
        Thread.sleep(Duration.ofSeconds(2));
        body.write("0000".getBytes(UTF_8));
      }
      assertThat(ApiClient.readBody(push)).asString(UTF_8).contains("ok refs/heads/topic");
      Polling.waitUntil("the gateway exits", () -> node.findProcess().isEmpty());
      assertThat(node.getLogFile()).content().contains("Stopped node");
    } finally {
      launcher.stopNode(node.getId());
      launcher.start();
    }
  }

  @Test
  void gatewayAbortsARequestThatExceedsTheShutdownTimeout() throws IOException {
    createRepository("acme/stalled", "ns-1");
    LocalNode node = launcher.getNodes(NodeRole.GATEWAY).getLast();
    launcher.killNode(node.getId());
    node.updateConfig(
        config -> config.setSettings(Settings.DEFAULTS.with("gateway.shutdownTimeout", "1s")));
    launcher.start();
    HttpURLConnection push =
        openGitRequest(cluster.getGateway(1), "acme/stalled", "git-receive-pack");
    push.setChunkedStreamingMode(0);
    push.getOutputStream().write('0');
    push.getOutputStream().flush();

    launcher.stopNode(node.getId());

    push.disconnect();
    assertThat(node.getLogFile()).content().contains("Aborting 1 HTTP requests", "Stopped node");
    launcher.start();
  }

  private LocalNode getLeader() throws IOException {
    return launcher.getNode(
        launcher.getStatus().stream()
            .filter(node -> node.leader() && "ns-1".equals(node.namespace()))
            .findFirst()
            .orElseThrow()
            .id());
  }

  private GitClient createRepository(String name, String namespace) {
    gateway.postJson("/repositories", Map.of("name", name, "namespace", namespace));
    return GitClient.initRepository(directory, gateway.getRepositoryUrl(name));
  }

  private HttpURLConnection openGitRequest(GatewayClient target, String name, String service)
      throws IOException {
    HttpURLConnection connection =
        new ApiClient(List.of(URI.create(target.url())), launcher.getAdminToken())
            .openAuthorizedConnection("/" + name + ".git/" + service);
    connection.setRequestProperty("Content-Type", "application/x-" + service + "-request");
    // A pooled connection could belong to a gateway process that has exited.
    connection.setRequestProperty("Connection", "close");
    connection.setDoOutput(true);
    return connection;
  }
}

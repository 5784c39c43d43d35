package dev.mover.faults.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.fixture.GatewayClient;
import dev.mover.faults.fixture.GitClient;
import dev.mover.faults.fixture.Processes;
import dev.mover.faults.fixture.QemuIo;
import dev.mover.faults.fixture.TestCluster;
import dev.mover.runtime.file.SecretFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Stock clients and the command line against a cluster in which every listener requires TLS. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TlsAcceptanceTest {
  private Path directory;
  private TestCluster cluster;
  private GatewayClient gateway;
  private Path tlsDirectory;
  private String caFile;

  @BeforeAll
  void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path temporaryDirectory) {
    directory = temporaryDirectory;
    cluster =
        TestCluster.start(directory.resolve("cluster"), "--tls", "--namespaces=2", "--gateways=1");
    gateway = cluster.getGateway(0);
    tlsDirectory = directory.resolve("cluster/tls");
    caFile = tlsDirectory.resolve("ca-cert.pem").toString();
  }

  @AfterAll
  void stopCluster() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @AfterEach
  void verifySecretsArePrivate() throws IOException {
    Path secretFile = directory.resolve("cluster/cluster.secret");
    for (Path file :
        List.of(
            secretFile,
            secretFile.resolveSibling("admin.token"),
            tlsDirectory.resolve("ca-key.pem"),
            tlsDirectory.resolve("node-key.pem"))) {
      SecretFiles.requireOwnerOnly(file);
    }
    String keyLine = Files.readAllLines(tlsDirectory.resolve("node-key.pem")).get(2);
    for (JsonNode node : cluster.listNodes()) {
      Path process = Path.of("/proc", node.get("pid").asText());
      Path log = Path.of(node.get("dataDirectory").asText()).resolveSibling("node.log");
      for (Path file : List.of(log, process.resolve("cmdline"))) {
        assertThat(Files.readString(file))
            .as("%s", file)
            .doesNotContain("mvr_", "mvx_", keyLine, Files.readString(secretFile).strip());
      }
    }
  }

  @Test
  void gitPushesAndFetchesAcrossAMove() {
    cluster.runMover("repo", "create", "acme/web", "--namespace", "ns-1");
    GitClient writer = GitClient.initRepository(directory, gateway.getRepositoryUrl("acme/web"));
    assertThat(writer.tryGit("fetch").assertFailure()).contains("certificate");
    writer
        .tryGit("fetch", gateway.getRepositoryUrl("acme/web").replace("https:", "http:"))
        .assertFailure();
    writer.runGit("config", "http.sslCAInfo", caFile);
    writer
        .tryGit("fetch", gateway.withToken("mvr_invalid").getRepositoryUrl("acme/web"))
        .assertFailure();

    writer.pushCommit(3 << 20);
    cluster.moveResource("acme/web", "ns-2");
    writer.pushCommit(100);
    cluster.runMover("repo", "import", writer.directory().toString(), "--name", "acme/imported");

    for (String name : List.of("acme/web", "acme/imported")) {
      GitClient clone =
          GitClient.cloneRepository(
              directory, gateway.getRepositoryUrl(name), "--config=http.sslCAInfo=" + caFile);
      clone.runGit("fsck", "--full");
      assertThat(clone.getHead()).isEqualTo(writer.getHead());
    }
  }

  @Test
  void qemuAndLibnbdUseStartTls() throws IOException {
    cluster.runMover("volume", "create", "acme/disk", "--size", "8MiB", "--namespace", "ns-1");
    URI uri = URI.create(cluster.runMover("volume", "attach", "acme/disk").get("nbdUri").asText());
    assertThat(
            new QemuIo(uri.toString().replace("nbds:", "nbd:"))
                .tryCommands("read 0 512")
                .assertFailure())
        .contains("TLS");

    runClient(
        "qemu-io",
        "--object",
        "tls-creds-x509,id=tls,endpoint=client,dir=" + tlsDirectory,
        "--cmd=write -P 7 1M 3M",
        "--image-opts",
        "driver=nbd,tls-creds=tls,host=%s,port=%d,export=%s"
            .formatted(uri.getHost(), uri.getPort(), uri.getPath().substring(1)));
    cluster.moveResource("acme/disk", "ns-2");
    Path copied = directory.resolve("copied.raw");
    runClient("nbdcopy", uri + "?tls-certificates=" + tlsDirectory, copied.toString());
    Path exported = directory.resolve("exported.raw");
    cluster.runMover("volume", "import", copied.toString(), "--name", "acme/copy");
    cluster.runMover("volume", "export", "acme/copy", exported.toString());

    byte[] expected = new byte[8 << 20];
    Arrays.fill(expected, 1 << 20, 4 << 20, (byte) 7);
    assertThat(Arrays.mismatch(Files.readAllBytes(exported), expected)).isEqualTo(-1);
  }

  @Test
  void commandLineTrustsOnlyTheGivenCa() {
    String otherCaFile =
        cluster
            .runMover(
                "cluster",
                "create-certificates",
                directory.resolve("other").toString(),
                "a.test,127.0.0.1")
            .get("caFile")
            .asText();
    assertThat(
            cluster
                .tryMover("node", "list", "--url", gateway.url(), "--ca-file", otherCaFile)
                .assertFailure())
        .contains("--ca-file");
    assertThat(cluster.runMover("namespace", "list", "--url", gateway.url(), "--ca-file", caFile))
        .hasSize(2);
  }

  private static void runClient(String... command) {
    Processes.runCommand(List.of(command), Map.of()).assertSuccess();
  }
}

package dev.mover.faults.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.faults.fixture.BackgroundClient;
import dev.mover.faults.fixture.GatewayClient;
import dev.mover.faults.fixture.GitClient;
import dev.mover.faults.fixture.Polling;
import dev.mover.faults.fixture.Processes;
import dev.mover.faults.fixture.RepositoryUser;
import dev.mover.faults.fixture.SshUser;
import dev.mover.faults.fixture.TestCluster;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.runtime.tls.TlsTrust;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import javax.net.ssl.TrustManagerFactory;
import org.eclipse.jgit.api.TransportConfigCallback;
import org.eclipse.jgit.api.errors.GitAPIException;
import org.eclipse.jgit.transport.SshTransport;
import org.eclipse.jgit.transport.TransportHttp;
import org.eclipse.jgit.transport.http.HttpConnection;
import org.eclipse.jgit.transport.http.HttpConnectionFactory;
import org.eclipse.jgit.transport.http.JDKHttpConnectionFactory;
import org.eclipse.jgit.transport.sshd.SshdSessionFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Stock git, git-lfs and JGit, each over HTTPS and SSH, in one drain whose nodes fail. */
final class DrainClientsAcceptanceTest {
  private static final int MIB = 1 << 20;
  private static final int[] FILE_SIZES = {100, 20, 200 << 10, 1000, 3000, 5 * MIB / 4, 100, 50};
  private static final Duration THINK_TIME = Duration.ofMillis(300);

  /** Longer than {@code log.leaderTimeout}. */
  private static final Duration PAUSE_DURATION = Duration.ofSeconds(4);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final List<BackgroundClient> clients = new ArrayList<>();
  private TestCluster cluster;
  private GatewayClient gateway;

  private interface Step {
    void runStep(int index) throws IOException, GitAPIException;
  }

  /** One repository with a writer and a reader, who use the same program and transport. */
  private final class Project {
    private final String name;
    private final RepositoryUser user;
    private final GitClient writer;
    private final GitClient reader;
    private final List<String> commitIds = new CopyOnWriteArrayList<>();
    private volatile int acknowledgedCount;

    Project(String name, RepositoryUser user) throws IOException, GitAPIException {
      this.name = name;
      this.user = user;
      gateway.postJson("/repositories", Map.of("name", name, "namespace", "ns-1"));
      writer = cloneRepository();
      if (name.contains("lfs")) {
        writer.runGit("lfs", "track", "*-*");
        writer.runGit("add", ".gitattributes");
      }
      pushCommit(4 * MIB);
      reader = cloneRepository();
    }

    void pushCommit(int sizeBytes) throws IOException, GitAPIException {
      commitIds.add(writer.commitRandomFile(sizeBytes));
      user.pushCommits(writer);
      acknowledgedCount = commitIds.size();
    }

    void pullCommits() throws IOException, GitAPIException {
      int minCommitCount = acknowledgedCount;
      user.pullCommits(reader);
      assertContent(reader, minCommitCount);
    }

    void verifyClone() throws IOException, GitAPIException {
      int minCommitCount = acknowledgedCount;
      GitClient clone = cloneRepository();
      assertContent(clone, minCommitCount);
      DurableFiles.deleteRecursively(clone.directory());
    }

    void assertReflog() {
      JsonNode reflog = gateway.getJson("/repositories/reflog?limit=10000&name=" + name);
      assertThat(reflog.findValuesAsText("newId")).as(name).isEqualTo(commitIds.reversed());
      assertThat(reflog.findValuesAsText("subject"))
          .containsOnly(name.endsWith("ssh") ? "key-user" : "token-user");
    }

    private GitClient cloneRepository() throws IOException, GitAPIException {
      GitClient clone = new GitClient(directory.resolve(UUID.randomUUID().toString()));
      user.cloneRepository(clone);
      return clone;
    }

    private void assertContent(GitClient clone, int minCommitCount) throws IOException {
      int commitCount = commitIds.indexOf(clone.getHead()) + 1;
      assertThat(commitCount).as("commits of %s", name).isGreaterThanOrEqualTo(minCommitCount);
      for (String file : clone.runGit("ls-files").lines().toList()) {
        assertThat(
                Files.mismatch(clone.directory().resolve(file), writer.directory().resolve(file)))
            .as("first differing offset of %s in %s", file, name)
            .isNegative();
      }
    }
  }

  @Test
  void noOperationFailsOrMissesAnAcknowledgedPush() throws Exception {
    try (Closer closer = Closer.create()) {
      cluster =
          TestCluster.start(
              directory.resolve("cluster"),
              "--tls",
              "--namespaces=2",
              "--gateways=1",
              "--set=sweep.oldCopyRetention=0s",
              "--set=sweep.interval=2s");
      closer.register(cluster::close);
      List<Project> projects = createProjects(closer);
      try (Closer loops = Closer.create()) {
        for (Project project : projects) {
          startClient(loops, index -> project.pushCommit(FILE_SIZES[index % FILE_SIZES.length]));
          startClient(
              loops,
              _ -> {
                project.pullCommits();
                project.verifyClone();
              });
        }
        drainWithFaults();
      }
      for (Project project : projects) {
        assertThat(cluster.getReplicaPaths("repo", project.name, "ns-1")).isEmpty();
        project.pullCommits();
        project.verifyClone();
        project.assertReflog();
      }
    }
  }

  private List<Project> createProjects(Closer closer) throws Exception {
    Path caFile = directory.resolve("cluster/tls/ca-cert.pem");
    gateway = cluster.getGateway(0).withTrust(TlsTrust.fromCaFile(caFile));
    JsonNode token =
        gateway.postJson(
            "/tokens", Map.of("scope", "write", "resource", "acme/*", "subject", "token-user"));
    SshUser keyUser = SshUser.create(directory, gateway);
    keyUser.addKey(gateway, "key-user", "write", "acme/*");
    String sshUrl = cluster.listSshUrls().getFirst();
    SshdSessionFactory sessions = closer.register(keyUser.createJgitSessions(sshUrl));
    HttpConnectionFactory connections = createJgitConnections(caFile);
    TransportConfigCallback jgitTransport =
        transport -> {
          if (transport instanceof SshTransport ssh) {
            ssh.setSshSessionFactory(sessions);
          } else {
            ((TransportHttp) transport).setHttpConnectionFactory(connections);
          }
        };
    List<String> configuration =
        List.of("http.sslCAInfo=" + caFile, "core.sshCommand=" + keyUser.getCommand(), "gc.auto=0");
    List<Project> projects = new ArrayList<>();
    for (String program : List.of("git", "lfs", "jgit")) {
      for (String scheme : List.of("https", "ssh")) {
        String name = "acme/" + program + "-" + scheme;
        String url =
            scheme.equals("ssh")
                ? sshUrl + "/" + name + ".git"
                : gateway.withToken(token.get("token").asText()).getRepositoryUrl(name);
        projects.add(
            new Project(
                name,
                program.equals("jgit")
                    ? new RepositoryUser.Jgit(url, jgitTransport)
                    : new RepositoryUser.StockGit(url, configuration)));
      }
    }
    return projects;
  }

  /** The bandwidth limit keeps the drain running until the last fault has ended. */
  private void drainWithFaults() {
    cluster.runMover("drain", "start", "ns-1", "--max-bandwidth", "64KiB");
    restartNode(cluster.awaitLeader("ns-1"));
    restartNode(cluster.awaitLeader("ns-2"));
    restartNode(findNode(node -> hasRole(node, "directory") && node.get("leader").asBoolean()));
    restartNode(findNode(node -> hasRole(node, "coordinator")));
    pauseNode(cluster.awaitLeader("ns-1"));
    assertThat(gateway.getJson("/drains/ns-1").get("remainingCount").asInt()).isPositive();
    cluster.runMover("drain", "update", "ns-1", "--max-bandwidth", "0");
    restartNode(cluster.awaitLeader("ns-1"));
    Polling.waitUntil(
        "every move is complete",
        () ->
            gateway.getJson("/drains/ns-1").get("remainingCount").asInt() == 0
                && gateway.getJson("/moves?state=SWITCHED").get("items").isEmpty());
    clients.forEach(BackgroundClient::awaitProgress);
  }

  private void restartNode(JsonNode node) {
    cluster.killNodes(List.of(node));
    clients.getFirst().awaitProgress();
    cluster.runMover("cluster", "start-node", node.get("id").asText());
  }

  private static void pauseNode(JsonNode node) {
    sendSignal("-STOP", node);
    Uninterruptibles.sleepUninterruptibly(PAUSE_DURATION);
    sendSignal("-CONT", node);
  }

  private static void sendSignal(String signal, JsonNode node) {
    Processes.runCommand(List.of("sh", "-c", "kill " + signal + " " + node.get("pid")), Map.of())
        .assertSuccess();
  }

  private JsonNode findNode(Predicate<JsonNode> condition) {
    List<JsonNode> nodes = new ArrayList<>();
    Polling.waitUntil(
        "the node is listed",
        () -> nodes.addAll(cluster.listNodes().stream().filter(condition).toList()));
    return nodes.getFirst();
  }

  private static boolean hasRole(JsonNode node, String role) {
    return node.get("role").asText().equals(role);
  }

  private void startClient(Closer closer, Step step) {
    BackgroundClient client =
        new BackgroundClient(
            index -> {
              try {
                step.runStep(index);
              } catch (IOException | GitAPIException e) {
                throw new AssertionError("a client's operation failed", e);
              }
              Uninterruptibles.sleepUninterruptibly(THINK_TIME);
            });
    clients.add(client);
    closer.register(client::close);
  }

  /** JGit has no setting for a CA. */
  private static HttpConnectionFactory createJgitConnections(Path caFile)
      throws IOException, GeneralSecurityException {
    KeyStore certificates = KeyStore.getInstance(KeyStore.getDefaultType());
    certificates.load(null, null);
    try (InputStream input = Files.newInputStream(caFile)) {
      certificates.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(input));
    }
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(certificates);
    return new JDKHttpConnectionFactory() {
      @Override
      public HttpConnection create(URL url, Proxy proxy) throws IOException {
        HttpConnection connection = super.create(url, proxy);
        try {
          connection.configure(null, trust.getTrustManagers(), null);
        } catch (GeneralSecurityException e) {
          throw new IOException(e);
        }
        return connection;
      }
    };
  }
}

package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.catchIOException;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.faults.fixture.GatewayClient;
import dev.mover.faults.fixture.GitClient;
import dev.mover.faults.fixture.SshUser;
import dev.mover.faults.fixture.TestCluster;
import dev.mover.faults.injection.FaultCluster;
import dev.mover.git.wire.PacketLines;
import dev.mover.runtime.config.NodeRole;
import dev.mover.runtime.config.Settings;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.sshd.client.SshClient;
import org.apache.sshd.client.config.hosts.HostConfigEntryResolver;
import org.apache.sshd.client.session.ClientSession;
import org.apache.sshd.common.SshConstants;
import org.apache.sshd.common.keyprovider.FileKeyPairProvider;
import org.apache.sshd.common.util.buffer.Buffer;
import org.apache.sshd.core.CoreModuleProperties;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** SSH keys and commands while nodes are lost, cut off, stopped or at a limit. */
final class SshRecoveryTest extends RecoveryTestBase {
  private Path home;
  private String name;
  private SshUser user;
  private GitClient client;
  private String gatewayId;

  @Override
  int getGatewayCount() {
    return 2;
  }

  @Override
  Settings createSettings() {
    return super.createSettings().with("gateway.maxPushSize", "2MiB");
  }

  @BeforeEach
  void addUser(@TempDir Path temporaryDirectory) {
    home = temporaryDirectory;
    name = "ssh/" + UUID.randomUUID();
    gatewayId = cluster.getNodeIds(NodeRole.GATEWAY).getFirst();
    gateway.postJson("/repositories", Map.of("name", name, "namespace", "ns-1"));
    user = SshUser.create(home, gateway);
    user.addKey(gateway, "ada", "write", name);
    client = user.initRepository(getRepositoryUrl(), 2);
    client.pushCommit(100);
  }

  @Test
  void keysAndRemovalsReachANamespaceThatMissedThemAndSurviveARebuild() throws IOException {
    List<String> directoryIds = cluster.getMemberIds(FaultCluster.DIRECTORY_GROUP);
    network.partitionNodes(source.getMemberIds(), directoryIds);
    SshUser removed = SshUser.create(home, gateway);
    gateway.postJson(
        "/ssh-keys/remove", Map.of("key", removed.addKey(gateway, "eve", "read", "*").get("id")));
    SshUser.create(home, gateway).addKey(gateway, "bob", "read", "*");
    JsonNode keys = gateway.getJson("/ssh-keys");
    network.healAllLinks();
    TestCluster commands = TestCluster.attach(cluster.getCluster().getDirectory());
    waitUntil(
        "every backup is current",
        () ->
            gateway.getJson("/directory").findValues("backupCurrent").stream()
                .allMatch(JsonNode::asBoolean));
    TestGroup directory = new TestGroup(cluster, FaultCluster.DIRECTORY_GROUP);
    directory.forEachMember(cluster::killNode);
    client.pushCommit(100);
    directory.forEachMember(nodeId -> cluster.getDisk(nodeId).wipeData());
    source.forEachMember(cluster::killNode);
    destination.forEachMember(cluster::killNode);
    cluster.killNode(gatewayId);
    source.startMembers();
    destination.startMembers();
    directory.startMembers();
    cluster.startNode(gatewayId);
    assertThat(client.tryGit("fetch").assertFailure()).doesNotContain("Permission denied");

    commands.runMover("directory", "rebuild");

    waitUntil("the gateway serves", () -> client.tryGit("fetch").exitStatus() == 0);
    client.pushCommit(100);
    assertThat(gateway.getJson("/ssh-keys")).isEqualTo(keys);
    assertThat(removed.trySsh("-T", getSshUrl().toString()).assertFailure())
        .contains("Permission denied");
  }

  @Test
  void cutOffGatewayLearnsOfARemovalFromANamespace() throws IOException {
    network.partitionNodes(List.of(gatewayId), cluster.getMemberIds(FaultCluster.DIRECTORY_GROUP));
    client.pushCommit(100);
    GatewayClient connected =
        new GatewayClient(
            cluster.getCluster().getGatewayUrls().getLast().toString(), gateway.token());

    for (JsonNode key : connected.getJson("/ssh-keys?subject=ada").get("items")) {
      connected.postJson("/ssh-keys/remove", Map.of("key", key.get("id")));
    }

    waitUntil(
        "the gateway refuses the key",
        () -> client.tryGit("fetch").stderr().contains("Permission denied"));
  }

  @Test
  void oversizedPushIsRefusedWithTheLimit() {
    client.commitRandomFile(5 << 20);

    assertThat(client.tryGit("push", "origin", "HEAD").assertFailure())
        .contains("[remote rejected]", "size limit of 2");
  }

  @Test
  void silentConnectionsDoNotKeepUsersOut() throws IOException {
    // More than fit the pool at 128 KiB each.
    long connectionCount = readMaxHeapBytes() / 4 / (128 << 10);
    List<Socket> sockets = new ArrayList<>();
    try {
      for (long index = 0; index < connectionCount; index++) {
        sockets.add(new Socket(getSshUrl().getHost(), getSshUrl().getPort()));
      }
      sockets.getFirst().setSoTimeout(60_000);
      assertThat(sockets.getFirst().getInputStream().readAllBytes())
          .as("what the oldest connection received before it was closed")
          .isNotEmpty();

      client.pushCommit(100);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void clientThatNeverReadsItsRepliesIsDisconnected() throws IOException {
    try (SshClient ssh = startLibraryClient()) {
      ClientSession session = openSession(ssh);
      session.getIoSession().suspendRead();

      // The replies are twice what the socket's buffers hold.
      assertThatIOException()
          .isThrownBy(
              () -> {
                for (int count = 0; count < 250_000; count++) {
                  Buffer request = session.createBuffer(SshConstants.SSH_MSG_GLOBAL_REQUEST);
                  request.putString("keepalive@openssh.com");
                  request.putBoolean(true);
                  session.writePacket(request).verify();
                }
              });
    }

    client.pushCommit(100);
  }

  /** The idle connections take the memory that is left, so both kinds of refusal occur. */
  @Test
  void userWhoseKeyHasUsedItsMemoryIsToldSo() throws IOException {
    try (SshClient ssh = startLibraryClient()) {
      assertThatIOException()
          .isThrownBy(
              () -> {
                while (true) {
                  ClientSession session = openSession(ssh);
                  for (int count = 0; count < 60; count++) {
                    session.createExecChannel("git-upload-pack '" + name + "'").open().verify();
                  }
                }
              });
      for (int count = 0; count < 5; count++) {
        assertThat(client.tryGit("fetch").assertFailure()).contains("this key's share");
        var _ = catchIOException(() -> openSession(ssh));
      }
    }
  }

  @Test
  void stoppingGatewayFinishesItsCommands() throws IOException {
    Process fetch = user.startSsh(getSshUrl().toString(), "git-upload-pack '" + name + "'");
    while (PacketLines.readLine(fetch.getInputStream()) != null) {}
    TestCluster commands = TestCluster.attach(cluster.getCluster().getDirectory());
    CompletableFuture<JsonNode> stop =
        CompletableFuture.supplyAsync(
            () -> commands.runMover("cluster", "stop-node", gatewayId), Thread::startVirtualThread);
    waitUntil("the gateway refuses connections", this::refusesConnection);

    PacketLines.writeLine(fetch.getOutputStream(), "want " + client.getHead());
    PacketLines.writeFlush(fetch.getOutputStream());
    PacketLines.writeLine(fetch.getOutputStream(), "done");
    fetch.getOutputStream().close();

    assertThat(fetch.getInputStream().readAllBytes()).asString().startsWith("0008NAK\nPACK");
    assertThat(fetch.onExit().join().exitValue()).isZero();
    stop.join();
    cluster.getCluster().start();
  }

  private SshClient startLibraryClient() {
    SshClient ssh = SshClient.setUpDefaultClient();
    ssh.setHostConfigEntryResolver(HostConfigEntryResolver.EMPTY);
    ssh.setKeyIdentityProvider(new FileKeyPairProvider(user.getPrivateKeyFile()));
    CoreModuleProperties.SOCKET_RCVBUF.set(ssh, 4096);
    ssh.start();
    return ssh;
  }

  @CanIgnoreReturnValue
  private ClientSession openSession(SshClient ssh) throws IOException {
    ClientSession session = ssh.connect(getSshUrl().toString()).verify().getSession();
    session.auth().verify();
    return session;
  }

  private long readMaxHeapBytes() {
    return gateway
        .sendRequest("GET", "/api/v1/metrics", "")
        .body()
        .lines()
        .filter(line -> line.startsWith("jvm_memory_max_bytes{area=\"heap\""))
        .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }

  private boolean refusesConnection() throws IOException {
    try (Socket _ = new Socket(getSshUrl().getHost(), getSshUrl().getPort())) {
      return false;
    } catch (ConnectException _) {
      return true;
    }
  }

  private URI getSshUrl() {
    return cluster.getCluster().getSshUrls().getFirst();
  }

  private String getRepositoryUrl() {
    return getSshUrl() + "/" + name + ".git";
  }
}

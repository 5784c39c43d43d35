package dev.mover.faults.acceptance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.bench.client.CommitPack;
import dev.mover.faults.fixture.BackgroundClient;
import dev.mover.faults.fixture.GatewayClient;
import dev.mover.faults.fixture.GitClient;
import dev.mover.faults.fixture.Polling;
import dev.mover.faults.fixture.Processes;
import dev.mover.faults.fixture.SshUser;
import dev.mover.git.wire.PacketLines;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.eclipse.jgit.api.Git;
import org.eclipse.jgit.api.TransportConfigCallback;
import org.eclipse.jgit.api.errors.GitAPIException;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.transport.RefSpec;
import org.eclipse.jgit.transport.RemoteRefUpdate;
import org.eclipse.jgit.transport.SshTransport;
import org.eclipse.jgit.transport.sshd.SshdSessionFactory;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Stock git with OpenSSH, and JGit, against the gateways' SSH listeners. */
class SshAcceptanceTest extends ClusterTestBase {
  private static final int MIB = 1 << 20;

  private List<String> sshUrls;
  private SshUser ada;

  @BeforeAll
  void addUser() throws IOException {
    sshUrls = cluster.listSshUrls();
    ada = SshUser.create(directory, gateway);
    Path file = directory.resolve("saved.pub");
    Files.writeString(
        file,
        "\uFEFF# laptop\r\nno-pty "
            + Files.readString(ada.getPublicKeyFile()).strip()
            + "\r\n\r\n");
    cluster.runMover(
        "ssh-key", "add", file.toString(), "--subject=ada", "--scope=write", "--resource=ssh/*");
  }

  @Test
  void clientsPushCloneAndFetchThroughADrainThatLosesBothLeaders() throws Exception {
    String name = createEmptyRepository();
    GitClient writer = ada.initRepository(getUrl(0, name), 2);
    writer.pushCommit(10 * MIB);
    GitClient follower = ada.cloneRepository(getUrl(1, name), 0);
    try (SshdSessionFactory sessions = ada.createJgitSessions(sshUrls.getLast());
        Git jgit = cloneWithJgit(sessions, name);
        BackgroundClient pushes =
            new BackgroundClient(index -> writer.pushCommit(index % 8 == 0 ? MIB / 2 : 100));
        BackgroundClient jgitPushes = new BackgroundClient(_ -> pushWithJgit(jgit, sessions));
        BackgroundClient fetches = new BackgroundClient(_ -> follower.runGit("pull", "--ff-only"));
        BackgroundClient clones =
            new BackgroundClient(
                index -> ada.cloneRepository(getUrl(1, name), index % 2 * 2, "--bare"))) {
      pushes.awaitProgress();
      gateway.postJson(
          "/drains",
          Map.of("namespace", "ns-1", "names", List.of(name), "maxBytesPerSecond", MIB / 4));
      for (String namespace : List.of("ns-1", "ns-2")) {
        JsonNode leader = cluster.awaitLeader(namespace);
        cluster.killNodes(List.of(leader));
        pushes.awaitProgress();
        cluster.runMover("cluster", "start-node", leader.get("id").asText());
      }
      cluster.runMover("drain", "update", "ns-1", "--max-bandwidth", "0");
      Polling.waitUntil("the repository has moved", () -> getNamespace(name).equals("ns-2"));
      List.of(pushes, jgitPushes, fetches, clones).forEach(BackgroundClient::awaitProgress);
    }

    GitClient clone = cloneRepository(name, "--mirror");
    clone.runGit("fsck", "--full");
    assertThat(clone.getHead()).isEqualTo(writer.getHead());
    JsonNode reflog = gateway.getJson("/repositories/reflog?limit=10000&name=" + name);
    assertThat(reflog.findValuesAsText("subject")).containsOnly("ada");
    assertThat(reflog.findValuesAsText("newId"))
        .containsExactlyInAnyOrderElementsOf(clone.runGit("rev-list", "--all").lines().toList());
  }

  @Test
  void negotiationAndPushThatBeginBeforeAMoveFinishAfterIt() throws IOException {
    String name = createEmptyRepository();
    GitClient writer = ada.initRepository(getUrl(0, name), 2);
    String oldId = writer.pushCommit(100);
    String newId = writer.pushCommit(100);
    CommitPack commit =
        CommitPack.create(ObjectId.fromString(newId), ObjectId.zeroId(), new byte[1], "message");
    Process fetch = startCommand(ada, "git-upload-pack", name);
    Process push = startCommand(ada, "git-receive-pack", name);
    try {
      sendLines(fetch, "want " + newId + " multi_ack_detailed", null, "have " + oldId, null);
      assertThat(readLines(fetch, 3))
          .containsExactly("ACK " + oldId + " common", "ACK " + oldId + " ready", "NAK");
      sendLines(
          push, newId + " " + commit.commitId().name() + " refs/heads/main\0report-status", null);

      awaitSwitch(startMove(name));

      sendLines(fetch, "done");
      assertThat(readLines(fetch, 1)).containsExactly("ACK " + oldId);
      assertThat(fetch.getInputStream().readNBytes(12))
          .as("a pack of one commit, tree and blob")
          .isEqualTo("PACK\0\0\0\2\0\0\0\3".getBytes(ISO_8859_1));
      commit.pack().writeTo(push.getOutputStream());
      push.getOutputStream().flush();
      assertThat(readLines(push, 2)).containsExactly("unpack ok", "ok refs/heads/main");
    } finally {
      fetch.destroy();
      push.destroy();
    }
  }

  /**
   * Git's own upload-pack is the reference for every line before the pack but "ready", a heuristic.
   */
  @ParameterizedTest
  @CsvSource({
    "'', true",
    "multi_ack, true",
    "multi_ack_detailed, true",
    "'', false",
    "multi_ack, false"
  })
  void acknowledgmentsEqualThoseOfGit(String capability, boolean hasCommon) throws IOException {
    String name = createEmptyRepository();
    GitClient writer = ada.initRepository(getUrl(0, name), 2);
    String oldId = writer.commitRandomFile(10);
    writer.commitRandomFile(10);
    String newId = writer.pushCommit(10);
    List<List<String>> responses = new ArrayList<>();
    Process reference =
        new ProcessBuilder("git", "upload-pack", writer.directory().toString()).start();
    skipAdvertisement(reference);
    for (Process server : List.of(reference, startCommand(ada, "git-upload-pack", name))) {
      sendLines(server, ("want " + newId + " " + capability).strip(), "deepen 2", null);
      sendLines(server, "have " + "1".repeat(40), null);
      sendLines(server, "have " + (hasCommon ? oldId : "2".repeat(40)), null, "done");
      String response = new String(server.getInputStream().readAllBytes(), ISO_8859_1);
      InputStream lines =
          new ByteArrayInputStream(response.getBytes(ISO_8859_1), 0, response.indexOf("PACK"));
      responses.add(new ArrayList<>());
      while (lines.available() > 0) {
        responses.getLast().add(String.valueOf(PacketLines.readLine(lines)));
      }
      responses.getLast().removeIf(line -> line.endsWith(" ready"));
    }

    assertThat(responses.getLast()).isEqualTo(responses.getFirst());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void shallowAndPartialClonesGrowToTheWholeHistory(int version) {
    String name = createEmptyRepository();
    GitClient writer = ada.initRepository(getUrl(0, name), version);
    ada.cloneRepository(getUrl(1, name), version);
    for (int index = 0; index < 6; index++) {
      writer.commitRandomFile(1000);
    }
    writer.runGit("tag", "--annotate", "--message=v1", "v1", "HEAD~4");
    writer.runGit("push", "origin", "main", "v1");

    GitClient shallow = ada.cloneRepository(getUrl(1, name), version, "--depth=1");
    assertThat(countCommits(shallow)).isEqualTo(1);
    shallow.runGit("fetch", "--deepen=2");
    assertThat(countCommits(shallow)).isEqualTo(3);
    shallow.pushCommit(100);
    shallow.runGit("fetch", "--unshallow");
    assertThat(countCommits(shallow)).isEqualTo(7);
    shallow.runGit("fsck", "--full");
    assertThat(countCommits(ada.cloneRepository(getUrl(1, name), version, "--shallow-exclude=v1")))
        .isEqualTo(5);
    assertThat(
            countCommits(
                ada.cloneRepository(getUrl(1, name), version, "--shallow-since=2001-01-01")))
        .isEqualTo(7);
    GitClient partial =
        ada.cloneRepository(getUrl(1, name), version, "--filter=blob:none", "--no-checkout");
    assertThat(partial.runGit("rev-list", "--objects", "--missing=print", "HEAD")).contains("?");
    partial.runGit("checkout", "main");
    assertThat(partial.runGit("rev-list", "--objects", "--missing=print", "HEAD"))
        .doesNotContain("?");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void longNegotiationFetchesOnlyTheNewObjects(int version) {
    String name = createEmptyRepository();
    GitClient writer = ada.initRepository(getUrl(0, name), version);
    writer.pushCommit(MIB);
    GitClient reader = ada.cloneRepository(getUrl(1, name), version);
    for (int index = 0; index < 100; index++) {
      reader.runGit("commit", "--allow-empty", "--date=2040-01-01T00:00:00", "--message=" + index);
    }
    String newId = writer.pushCommit(100);

    Processes.Result fetch = reader.tryGit("fetch", "--progress");

    fetch.assertSuccess();
    assertThat(fetch.stderr()).contains("Enumerating objects: 3,");
    assertThat(reader.runGit("rev-parse", "origin/main")).isEqualTo(newId);
  }

  @Test
  void pushesWithoutAPackOrWithOptionsFollowThePolicy() {
    String name = createEmptyRepository();
    GitClient writer = ada.initRepository(getUrl(0, name), 2);
    writer.pushCommit(100);
    writer.runGit("push", "origin", "main");
    writer.runGit("push", "--atomic", "-o", "a=b", "origin", "main:topic", "main:refs/pull/1");
    cluster.runMover("repo", "policy", name, "--protect=refs/heads/main", "--hide=refs/pull/*");
    writer.runGit("push", "-o", "c", "origin", ":topic");

    assertThat(writer.runGit("ls-remote", "origin")).doesNotContain("topic", "refs/pull");
    writer.runGit("commit", "--amend", "--message=other");
    assertThat(writer.tryGit("push", "--force", "origin", "main").assertFailure())
        .contains("[remote rejected]", "protected");
  }

  @Test
  void jgitFetchesInBothVersionsAndDeletesARef() throws Exception {
    String name = createEmptyRepository();
    GitClient writer = ada.initRepository(getUrl(0, name), 2);
    writer.pushCommit(100);
    try (SshdSessionFactory sessions = ada.createJgitSessions(sshUrls.getLast());
        Git jgit = cloneWithJgit(sessions, name)) {
      for (int version : List.of(0, 2)) {
        jgit.getRepository().getConfig().setInt("protocol", null, "version", version);
        for (int index = 0; index < 70; index++) {
          jgit.commit().setAllowEmpty(true).setMessage(version + " " + index).call();
        }
        String newId = writer.pushCommit(MIB);
        jgit.fetch().setTransportConfigCallback(useSessions(sessions)).call();
        assertThat(jgit.getRepository().resolve("origin/main").name()).isEqualTo(newId);
      }
      pushWithJgit(jgit, sessions);
      assertThat(writer.runGit("ls-remote", "origin")).contains("refs/heads/jgit");
      jgit.push()
          .setRefSpecs(new RefSpec(":refs/heads/jgit"))
          .setTransportConfigCallback(useSessions(sessions))
          .call();
    }
    assertThat(writer.runGit("ls-remote", "origin")).doesNotContain("refs/heads/jgit");
  }

  @Test
  void lfsGetsItsCredentialsOverSsh() throws IOException {
    String name = createEmptyRepository();
    GitClient writer = ada.initRepository(getUrl(0, name), 2);
    writer.runGit("lfs", "install", "--local");
    writer.runGit("lfs", "track", "*-*");
    writer.runGit("add", ".gitattributes");
    writer.pushCommit(2 * MIB);
    SshUser reader = SshUser.create(directory, gateway);
    reader.addKey(gateway, "ci", "read", name);

    GitClient clone = reader.cloneRepository(getUrl(1, name), 2);
    clone.runGit("lfs", "install", "--local");
    clone.runGit("lfs", "pull");

    String file = writer.runGit("lfs", "ls-files", "--name-only");
    assertThat(Files.mismatch(clone.directory().resolve(file), writer.directory().resolve(file)))
        .isNegative();
    assertThat(
            reader
                .trySsh(sshUrls.getFirst(), "git-lfs-authenticate " + name + " upload")
                .assertFailure())
        .contains("the SSH key has scope read");
  }

  @ParameterizedTest
  @CsvSource({"rsa, 3072", "ecdsa, 256", "ecdsa, 521", "ed25519, 256"})
  void keyGivesOnlyItsAccessOnEveryGatewayUntilItIsRemoved(String type, String bits) {
    String name = createEmptyRepository();
    SshUser user = SshUser.create(directory, gateway, "-t", type, "-b", bits);
    GitClient client = user.initRepository(getUrl(1, name), 2);
    assertThat(client.tryGit("ls-remote", "origin").assertFailure()).contains("Permission denied");

    JsonNode key = user.addKey(gateway, type + bits, "read", name);

    client.runGit("ls-remote", "origin");
    client.commitRandomFile(1);
    assertThat(client.tryGit("push", "origin", "HEAD").assertFailure())
        .contains("needs scope write");
    assertThat(client.tryGit("ls-remote", getUrl(1, createEmptyRepository())).assertFailure())
        .contains("does not exist, or the SSH key does not cover it");
    String file = user.getPublicKeyFile().toString();
    assertThat(Processes.runCommand(List.of("ssh-keygen", "-lf", file), Map.of()).assertSuccess())
        .contains(key.get("fingerprint").asText());
    assertThat(cluster.runMover("ssh-key", "list", "--subject=" + type + bits))
        .containsExactly(key);

    String selector =
        switch (type) {
          case "rsa" -> file;
          case "ecdsa" -> key.get("fingerprint").asText();
          default -> key.get("id").asText();
        };
    cluster.runMover("ssh-key", "remove", selector);

    assertThat(gateway.getJson("/ssh-keys").findValues("id")).doesNotContain(key.get("id"));
    for (int index : List.of(0, 1)) {
      Polling.waitUntil(
          "the gateway refuses the key",
          () ->
              client
                  .tryGit("ls-remote", getUrl(index, name))
                  .stderr()
                  .contains("Permission denied"));
    }
    user.addKey(gateway, "again", "write", name);
    client.runGit("push", "origin", "HEAD");
  }

  @Test
  void revokingTheIssuerEndsAPushThatHasBegun() throws IOException {
    String name = createEmptyRepository();
    GatewayClient issuer = gateway.createToken("admin", "*");
    SshUser user = SshUser.create(directory, gateway);
    user.addKey(issuer, "bob", "write", name);
    CommitPack commit =
        CommitPack.create(ObjectId.zeroId(), ObjectId.zeroId(), new byte[1], "message");
    Process push = startCommand(user, "git-receive-pack", name);
    sendLines(
        push,
        "0".repeat(40) + " " + commit.commitId().name() + " refs/heads/main\0report-status",
        null);

    gateway.postJson("/tokens/revoke", Map.of("token", issuer.token()));
    try (OutputStream pack = push.getOutputStream()) {
      commit.pack().writeTo(pack);
    }

    assertThat(new String(push.getErrorStream().readAllBytes(), UTF_8))
        .contains("the SSH key is revoked together with its issuer");
    assertThat(ada.initRepository(getUrl(0, name), 2).runGit("ls-remote", "origin")).isEmpty();
  }

  @Test
  void privateKeyAndConflictingAccessAreRefused() {
    String[] options = {"--subject=eve", "--scope=read", "--resource=*"};
    assertThat(tryAddKey(ada.getPrivateKeyFile(), options)).contains("private key", ".pub");
    assertThat(tryAddKey(ada.getPublicKeyFile(), options))
        .contains("already gives ada scope write on ssh/*");
  }

  @Test
  void nothingButGitIsOffered() {
    String url = sshUrls.getFirst();
    String gatewayAddress = gateway.url().substring("http://".length());

    assertThat(ada.trySsh("-T", url).assertFailure()).contains("authenticated as ada", "no shell");
    assertThat(ada.trySsh(url, "true").assertFailure()).contains("no shell");
    assertThat(ada.trySsh(url, "git-upload-archive 'ssh/a.git'").assertFailure())
        .contains("no shell");
    assertThat(ada.trySsh("-tt", url).assertFailure()).contains("PTY allocation request failed");
    assertThat(ada.trySsh("-s", url, "sftp").assertFailure()).contains("subsystem request failed");
    assertThat(ada.trySsh("-W", gatewayAddress, url).assertFailure()).contains("open failed");
    assertThat(
            ada.trySsh(
                    "-N", "-oExitOnForwardFailure=yes", "-R", "127.0.0.1:0:" + gatewayAddress, url)
                .assertFailure())
        .contains("remote port forwarding failed");
  }

  private String tryAddKey(Path file, String[] options) {
    return cluster
        .tryMover("ssh-key", "add", file.toString(), options[0], options[1], options[2])
        .assertFailure();
  }

  /** Creates a repository in ns-1 and returns its name. */
  private String createEmptyRepository() {
    String name = "ssh/" + UUID.randomUUID();
    gateway.postJson("/repositories", Map.of("name", name, "namespace", "ns-1"));
    return name;
  }

  private String getUrl(int gatewayIndex, String name) {
    return sshUrls.get(gatewayIndex) + "/" + name + ".git";
  }

  private static int countCommits(GitClient client) {
    return Integer.parseInt(client.runGit("rev-list", "--count", "HEAD"));
  }

  /** Returns after the advertisement. */
  private Process startCommand(SshUser user, String program, String name) throws IOException {
    Process process = user.startSsh(sshUrls.getFirst(), program + " '/" + name + ".git'");
    skipAdvertisement(process);
    return process;
  }

  private static void skipAdvertisement(Process server) throws IOException {
    for (String line; (line = PacketLines.readLine(server.getInputStream())) != null; ) {
      assertThat(line).doesNotContain("# service", "no-done");
    }
  }

  /** Sends a flush for each null. */
  private static void sendLines(Process server, String... lines) throws IOException {
    for (String line : lines) {
      if (line == null) {
        PacketLines.writeFlush(server.getOutputStream());
      } else {
        PacketLines.writeLine(server.getOutputStream(), line);
      }
    }
    server.getOutputStream().flush();
  }

  private static List<String> readLines(Process server, int lineCount) throws IOException {
    InputStream input = server.getInputStream();
    List<String> lines = new ArrayList<>();
    while (lines.size() < lineCount) {
      lines.add(PacketLines.readLine(input));
    }
    return lines;
  }

  private static TransportConfigCallback useSessions(SshdSessionFactory sessions) {
    return transport -> ((SshTransport) transport).setSshSessionFactory(sessions);
  }

  private Git cloneWithJgit(SshdSessionFactory sessions, String name) throws GitAPIException {
    return Git.cloneRepository()
        .setURI(getUrl(1, name))
        .setDirectory(directory.resolve(UUID.randomUUID().toString()).toFile())
        .setTransportConfigCallback(useSessions(sessions))
        .call();
  }

  private static void pushWithJgit(Git jgit, SshdSessionFactory sessions) {
    try {
      jgit.commit().setAllowEmpty(true).setMessage(UUID.randomUUID().toString()).call();
      assertThat(
              jgit.push()
                  .setRefSpecs(new RefSpec("HEAD:refs/heads/jgit"))
                  .setTransportConfigCallback(useSessions(sessions))
                  .call())
          .flatExtracting(result -> result.getRemoteUpdates())
          .extracting(RemoteRefUpdate::getStatus)
          .containsExactly(RemoteRefUpdate.Status.OK);
    } catch (GitAPIException e) {
      throw new AssertionError("JGit cannot push", e);
    }
  }
}

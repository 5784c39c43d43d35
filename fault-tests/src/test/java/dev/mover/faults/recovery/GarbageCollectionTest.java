package dev.mover.faults.recovery;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.faults.fixture.GatewayClient;
import dev.mover.faults.fixture.GitClient;
import dev.mover.faults.fixture.LfsHttpClient;
import dev.mover.faults.fixture.Processes;
import dev.mover.faults.fixture.SshUser;
import dev.mover.faults.injection.NodeFailpoints;
import dev.mover.faults.recovery.TestResource.Kind;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class GarbageCollectionTest extends ErasureTestBase {
  @Test
  void pruneDuringAMoveErasesASecretFromEveryFileButTheOldCopyThatItNames() throws IOException {
    String secret = createSecret();
    GitClient client = createRepository("gc/moving");
    String keptCommit = client.pushCommit(4096);
    String secretCommit = pushSecret(client, secret);
    runMover("move start gc/moving --to ns-2 --wait");
    String moveId = runMover("move start gc/moving --to ns-1 --hold --wait").get("id").asText();
    pushSecret(client, secret);
    client.runGit(
        "push",
        "--force",
        "origin",
        keptCommit + ":" + client.runGit("symbolic-ref", "HEAD").strip());
    runMover("repo gc gc/moving --prune 1h --wait");
    assertThat(fetchCommit("gc/moving", secretCommit).exitStatus()).isZero();

    JsonNode result = runMover("repo gc gc/moving --prune 0s --wait");

    assertThat(result.get("newSizeBytes").asLong()).isLessThan(MEBIBYTE);
    assertThat(result.get("remainingCopies").findValuesAsText("state")).contains("RETIRED");
    assertThat(fetchCommit("gc/moving", secretCommit).assertFailure()).contains("not our ref");
    runMover("move release " + moveId + " --wait");
    assertThat(fetchCommit("gc/moving", secretCommit).assertFailure()).contains("not our ref");
    assertThat(fetchCommit("gc/moving", keptCommit).exitStatus()).isZero();
    String oldCopy = result.get("id").asText() + "-1";
    awaitErasure(
        secret,
        file -> file.toString().contains(oldCopy) || file.toString().contains("/ns-1-storage"));
    assertThat(findFiles(secret))
        .filteredOn(file -> file.toString().contains("/copies/"))
        .isNotEmpty()
        .allMatch(file -> file.toString().contains(oldCopy));
  }

  @Test
  void waitEndsOnlyAfterAStoppedMemberHasReturnedAndDeletedItsPacks() throws Exception {
    String secret = createSecret();
    GitClient client = createRepository("gc/lagging");
    String keptCommit = client.pushCommit(4096);
    pushSecret(client, secret);
    client.runGit(
        "push",
        "--force",
        "origin",
        keptCommit + ":" + client.runGit("symbolic-ref", "HEAD").strip());
    runMover("repo show gc/lagging");
    String stoppedId = stopCurrentFollower(source);
    JsonNode prune = runMover("repo gc gc/lagging --prune 0s");
    String statusPath =
        "/repositories/gc?id=%s&version=%s"
            .formatted(prune.get("id").asText(), prune.get("version"));
    waitUntil(
        "only " + stoppedId + " is pending",
        () -> gateway.getJson(statusPath).get("pendingReplicas").size() == 1);
    assertThat(gateway.getJson(statusPath).get("pendingReplicas").toString()).contains(stoppedId);
    cluster.getFailpoints(stoppedId).setAction("git.repack.flushed", NodeFailpoints.Action.HALT);
    cluster.startNode(stoppedId);
    awaitHalt(stoppedId, "git.repack.flushed");

    source.startMembers();

    waitUntil(
        "the prune is complete", () -> gateway.getJson(statusPath).get("complete").asBoolean());
    assertThat(findFiles(secret)).noneMatch(file -> file.toString().contains("/copies/"));
    awaitErasure(secret, _ -> false);
  }

  /** The pre-push hook runs between the advertisement and the push. */
  @ParameterizedTest
  @ValueSource(strings = {"http", "ssh"})
  void pruneKeepsWhatWasAdvertisedToAPushUntilItEnds(String scheme) throws Exception {
    String name = "gc/in-flight-" + scheme;
    GitClient client = createRepository(name);
    client.pushCommit(100);
    String baseCommit = client.commitRandomFile(100);
    client.runGit("push", "origin", "HEAD:refs/heads/base");
    client.commitRandomFile(100);
    SshUser user = SshUser.create(client.directory(), gateway);
    user.addKey(gateway, "ada", "write", name);
    client.runGit("config", "core.sshCommand", user.getCommand());
    String url =
        scheme.equals("ssh")
            ? cluster.getCluster().getSshUrls().getFirst() + "/" + name
            : gateway.getRepositoryUrl(name);
    Path marker = client.directory().resolve("in-hook");
    Path hook =
        Files.createDirectories(client.directory().resolve(".git/hooks")).resolve("pre-push");
    Files.writeString(hook, "#!/bin/sh\n: >in-hook; while [ -e in-hook ]; do sleep 0.1; done\n");
    Files.setPosixFilePermissions(hook, PosixFilePermissions.fromString("rwx------"));
    CompletableFuture<Processes.Result> push =
        CompletableFuture.supplyAsync(
            () -> client.tryGit("push", url, "HEAD:refs/heads/topic"), Thread::startVirtualThread);
    waitUntil("the push has read the advertisement", () -> Files.exists(marker));
    JsonNode prune;
    try {
      client.runGit("push", "--no-verify", "origin", ":base");
      runMover("move start " + name + " --to ns-2 --wait");
      // The new leader learns of the push from the next announcement.
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(3));

      prune = runMover("repo gc " + name + " --prune 0s --wait");
    } finally {
      Files.delete(marker);
    }

    push.join().assertSuccess();
    assertThat(prune.get("keptObjectsForPush").asBoolean()).isTrue();
    client.runGit("push", "--no-verify", url, ":topic");
    // It ends after its advertisement.
    client.runGit("push", "--no-verify", url, "HEAD~2:main");
    prune = runMover("repo gc " + name + " --prune 0s --wait");
    assertThat(prune.get("keptObjectsForPush").asBoolean()).isFalse();
    assertThat(fetchCommit(name, baseCommit).assertFailure()).contains("not our ref");
  }

  @Test
  void pruneNamesAnUnreferencedLfsObjectAndErasesItOnRequest() throws IOException {
    String secret = createSecret();
    GitClient client = createRepository("gc/lfs");
    client.runGit("lfs", "install", "--local");
    client.runGit("lfs", "track", "*-*");
    client.runGit("add", ".gitattributes");
    client.pushCommit(2 * MEBIBYTE);
    Files.writeString(client.directory().resolve("a-secret"), secret);
    client.runGit("add", "a-secret");
    client.pushCommit(100);
    client.runGit("rm", "a-secret");
    client.runGit("commit", "--amend", "--no-edit");
    client.runGit("push", "--force", "origin", "HEAD");
    String oid = LfsHttpClient.computeOid(secret.getBytes(ISO_8859_1));
    LfsHttpClient server = new LfsHttpClient(gateway, "gc/lfs");
    JsonNode prune = runMover("repo gc gc/lfs --prune 0s --wait");
    assertThat(prune.findValuesAsText("oid")).containsExactly(oid);
    assertRefused("repo gc gc/lfs --erase-lfs " + oid, "--prune");
    assertRefused("repo gc gc/lfs --prune 0s --erase-lfs 1234", "64 lowercase");
    assertThat(server.openDownload(oid).body()).hasContent(secret);

    prune = runMover("repo gc gc/lfs --prune 0s --wait --erase-lfs " + oid);

    assertThat(prune.get("unreferencedLfsObjectCount").asInt()).isZero();
    assertThat(server.openDownload(oid).statusCode()).isEqualTo(404);
    awaitErasure(secret, _ -> false);
    runMover("move start gc/lfs --to ns-2 --wait");
    GitClient clone =
        GitClient.cloneRepository(client.directory(), gateway.getRepositoryUrl("gc/lfs"));
    clone.runGit("lfs", "install", "--local");
    clone.runGit("lfs", "pull");
    assertThat(clone.runGit("lfs", "ls-files").lines())
        .hasSize(2)
        .allMatch(line -> line.contains(" * "));
  }

  @Test
  void repacksAndPrunesFailNoConcurrentPush() throws IOException {
    TestResource repository = createResource(Kind.REPOSITORY, source, 2 * MEBIBYTE);
    AtomicBoolean isDone = new AtomicBoolean();

    ParallelTasks.runAllCalls(
        List.of(true, false),
        2,
        repacks -> {
          if (repacks) {
            try {
              for (int count = 0; count < 20; count++) {
                gateway.postJson(
                    "/repositories/gc", Map.of("name", repository.getName(), "pruneMillis", 0));
              }
            } finally {
              isDone.set(true);
            }
          }
          while (!isDone.get()) {
            repository.writeData(4096);
          }
        });

    runMover("repo gc " + repository.getName() + " --wait");
    repository.assertContent();
    awaitCompleteReplicas(repository, source);
  }

  @Test
  void requestForAnythingButAnOpenRepositoryIsRefused() throws IOException {
    TestResource repository = createResource(Kind.REPOSITORY, source, 4096);
    String token = runMover("token create --scope write --resource *").get("token").asText();
    String body = "{\"name\": \"%s\", \"pruneMillis\": 0}".formatted(repository.getName());

    assertThat(
            new GatewayClient(cluster.getCluster().getGatewayUrls().getFirst().toString(), token)
                .sendRequest("POST", "/api/v1/repositories/gc", body)
                .statusCode())
        .isEqualTo(403);
    assertRefused("repo gc gc/absent", "gc/absent");
    assertRefused("repo gc " + createResource(Kind.VOLUME, source, 4096).getName(), "repository");
    runMover("repo delete " + repository.getName());
    assertRefused("repo gc " + repository.getName(), "deleted");
  }

  private Processes.Result fetchCommit(String name, String commit) throws IOException {
    return GitClient.initRepository(
            DurableFiles.getParent(cluster.getCluster().getDirectory()),
            gateway.getRepositoryUrl(name))
        .tryGit("fetch", "origin", commit);
  }
}

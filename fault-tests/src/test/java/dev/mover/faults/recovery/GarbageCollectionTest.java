package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.fixture.GatewayClient;
import dev.mover.faults.fixture.GitClient;
import dev.mover.faults.fixture.Processes;
import dev.mover.faults.injection.NodeFailpoints;
import dev.mover.faults.recovery.TestResource.Kind;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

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

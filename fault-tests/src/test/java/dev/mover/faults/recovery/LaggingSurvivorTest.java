package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.injection.FaultCluster;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A group is rebuilt from a member that lacks the last entries. */
final class LaggingSurvivorTest extends RecoveryTestBase {
  @Test
  void sourceThatLostItsSealIsSealedAgainAndKept() throws IOException {
    List<TestResource> resources = createResources(source, 4096);
    TestResource uncommitted = createResource(TestResource.Kind.REPOSITORY, source, 4096);
    String uncommittedPath = holdMove(uncommitted);
    String survivorId = stopCurrentFollower(source);
    List<String> movePaths =
        List.of(
            moveResource(resources.getFirst()), moveResource(resources.getLast()), uncommittedPath);
    activateWithoutCommit(uncommittedPath);
    uncommitted.completeWrite();

    rebuildGroup(source, survivorId);

    // A gateway that restarts routes by the directory, which still names the source.
    cluster.killNode("gateway-1");
    cluster.startNode("gateway-1");
    uncommitted.completeWrite();
    uncommitted.assertContent();
    cluster.startNode(COORDINATOR_ID);
    awaitMove(uncommittedPath, "SWITCHED");
    for (String movePath : movePaths) {
      sweepOldCopy(movePath, "DIVERGED");
      JsonNode diff = gateway.getJson(movePath + "/diff");
      gateway.postJson(
          movePath + "/resolve",
          Map.of("action", "SAVE", "fingerprint", diff.get("fingerprint").asText()));
      assertMoveState(movePath, "COMPLETED");
    }
    for (TestResource resource : resources) {
      resource.completeWrite();
      resource.assertContent();
    }
  }

  @Test
  void sourceHoldsItsClientsUntilADestinationThatIsCutOffAnswers() throws IOException {
    TestResource other = createResource(TestResource.Kind.REPOSITORY, source, 4096);
    TestResource moved = createResource(TestResource.Kind.REPOSITORY, source, 4096);
    String movePath = holdMove(moved);
    String survivorId = stopCurrentFollower(source);
    activateWithoutCommit(movePath);
    moved.completeWrite();
    source.forEachMember(cluster::killNode);
    network.partitionNodes(source.getMemberIds(), destination.getMemberIds());
    // A gateway that restarts routes by the directory, which still names the source.
    cluster.killNode("gateway-1");
    cluster.startNode("gateway-1");
    AtomicBoolean isRebuilt = new AtomicBoolean();
    CompletableFuture<Boolean> isAcknowledged =
        CompletableFuture.supplyAsync(
            () -> {
              while (!isRebuilt.get()) {
                if (moved.tryWrite()) {
                  return true;
                }
              }
              return false;
            });

    try {
      rebuildGroup(source, survivorId);
      other.completeWrite();
    } finally {
      isRebuilt.set(true);
    }

    assertThat(isAcknowledged.join()).as("a write during the rebuild is acknowledged").isFalse();
    cluster.killNode(survivorId);
    gateway.postJson(movePath + "/cancel", Map.of());
    cluster.startNode(COORDINATOR_ID);
    other.completeWrite();
    assertThat(moved.tryWrite()).as("the next leader acknowledges a write").isFalse();
    network.healAllLinks();
    awaitMove(movePath, "SWITCHED");
    moved.completeWrite();
    moved.assertContent();
  }

  @Test
  void sourceServesOnceADestinationThatWasCutOffShowsNoActivation() throws IOException {
    TestResource resource = createResource(TestResource.Kind.REPOSITORY, source, 4096);
    String movePath = holdMove(resource);
    String survivorId = stopCurrentFollower(source);
    cluster.killNode(COORDINATOR_ID);
    network.partitionNodes(source.getMemberIds(), destination.getMemberIds());
    rebuildGroup(source, survivorId);
    awaitLogMessage(survivorId, resource.getName() + " serves no client until");
    assertThat(resource.tryWrite()).as("the held source acknowledges a write").isFalse();

    network.healAllLinks();

    resource.completeWrite();
    gateway.postJson(movePath + "/cancel", Map.of());
    cluster.startNode(COORDINATOR_ID);
    waitUntil(
        "the move is aborted",
        () -> gateway.getJson(movePath).get("state").asText().equals("ABORTED"));
    resource.assertContent();
  }

  @Test
  void sweepRepeatsARenameThatTheDirectoryLost() throws IOException {
    TestGroup directory = new TestGroup(cluster, FaultCluster.DIRECTORY_GROUP);
    gateway.postJson("/repositories", Map.of("name", "test/before"));
    String survivorId = stopCurrentFollower(directory);
    runMover("repo rename test/before test/after");

    rebuildGroup(directory, survivorId);

    assertThat(runMover("repo list").toString()).contains("test/before");
    waitUntil(
        "the repository has its new name",
        () -> {
          gateway.postJson("/sweeps", Map.of());
          return runMover("repo list").toString().contains("test/after");
        });
  }

  @Test
  void sweepRepeatsASwapOfNamesThatTheDirectoryLost() throws IOException {
    TestGroup directory = new TestGroup(cluster, FaultCluster.DIRECTORY_GROUP);
    JsonNode first = gateway.postJson("/repositories", Map.of("name", "swap/first"));
    JsonNode second = gateway.postJson("/repositories", Map.of("name", "swap/second"));
    String survivorId = stopCurrentFollower(directory);
    runMover("repo rename swap/first swap/temporary");
    runMover("repo rename swap/second swap/first");
    runMover("repo rename swap/temporary swap/second");

    rebuildGroup(directory, survivorId);

    for (int sweepCount = 0; sweepCount < 3; sweepCount++) {
      waitUntil(
          "a sweep succeeds", () -> gateway.tryPostJson("/sweeps", Map.of()).statusCode() == 200);
    }
    assertThat(runMover("repo list --prefix swap/second").findValues("id"))
        .containsExactly(first.get("id"));
    assertThat(runMover("repo show swap/second").get("id")).isEqualTo(first.get("id"));
    assertThat(runMover("repo rename swap/first swap/third").get("id")).isEqualTo(second.get("id"));
    assertThat(runMover("repo rename swap/second swap/first").get("id")).isEqualTo(first.get("id"));
  }

  @Test
  void repositoryKeepsItsFormerNameIfItsLostOneHasBeenTaken() throws IOException {
    TestGroup directory = new TestGroup(cluster, FaultCluster.DIRECTORY_GROUP);
    TestResource repository = createResource(TestResource.Kind.REPOSITORY, source, 4096);
    String survivorId = stopCurrentFollower(directory);
    runMover("repo rename " + repository.getName() + " test/taken");
    rebuildGroup(directory, survivorId);
    JsonNode owner = gateway.postJson("/repositories", Map.of("name", "test/taken"));

    waitUntil(
        "a sweep reports no unreachable repository",
        () -> {
          HttpResponse<String> sweep = gateway.tryPostJson("/sweeps", Map.of());
          return sweep.statusCode() == 200 && !sweep.body().contains("is unreachable");
        });

    waitUntil(
        "the former name is served",
        () ->
            gateway
                    .sendRequest(
                        "GET",
                        "/" + repository.getName() + ".git/info/refs?service=git-upload-pack",
                        "")
                    .statusCode()
                == 200);
    repository.completeWrite();
    repository.assertContent();
    assertThat(runMover("repo show test/taken").get("id")).isEqualTo(owner.get("id"));
  }

  @Test
  void sourceThatLostACompletedMoveIsSealedAgainAndReported() throws IOException {
    TestResource resource = createResource(TestResource.Kind.REPOSITORY, source, 4096);

    rollBackCompletedMove(resource);

    resource.completeWrite();
    resource.assertContent();
  }

  @Test
  void sourceThatLostACompletedMoveIsListedAgain() throws IOException {
    TestResource resource = createResource(TestResource.Kind.REPOSITORY, source, 4096);

    rollBackCompletedMove(resource);

    String showCommand = "repo show " + resource.getName();
    assertThat(runMover(showCommand).get("copies").findValuesAsText("namespace"))
        .contains(source.name());
    String movePath =
        "/moves/"
            + runMover("move list").findParents("name").stream()
                .filter(move -> move.get("name").asText().equals(resource.getName()))
                .filter(move -> !move.get("state").asText().equals("COMPLETED"))
                .findAny()
                .orElseThrow()
                .get("id")
                .asText();
    sweepOldCopy(movePath, "DIVERGED");
    JsonNode diff = gateway.getJson(movePath + "/diff");
    gateway.postJson(
        movePath + "/resolve",
        Map.of("action", "SAVE", "fingerprint", diff.get("fingerprint").asText()));
    assertMoveState(movePath, "COMPLETED");
    assertThat(runMover(showCommand).get("copies").findValuesAsText("namespace"))
        .containsOnly(destination.name());
    assertThat(gateway.postJson("/sweeps", Map.of()).toString()).doesNotContain(resource.getName());
    resource.completeWrite();
    resource.assertContent();
  }

  /** Rebuilds the source from a disk image that precedes the move. */
  private void rollBackCompletedMove(TestResource resource) throws IOException {
    String survivorId = stopCurrentFollower(source);
    cluster.getDisk(survivorId).saveSnapshot();
    source.startMembers();
    sweepOldCopy(moveResource(resource), "COMPLETED");
    cluster.killNode(survivorId);
    cluster.getDisk(survivorId).restoreSnapshot();
    rebuildGroup(source, survivorId);
    awaitLogMessage(survivorId, resource.getName() + " has lost the Seal");
    assertThat(readLog(survivorId))
        .contains(
            "%s has lost the Seal of its move to %s; it is sealed again and kept as DIVERGED"
                .formatted(resource.getName(), destination.name()));
    waitUntil(
        "a sweep reports the old copy",
        () -> {
          String report = gateway.tryPostJson("/sweeps", Map.of()).body();
          return report.contains(resource.getName()) && report.contains("checks it as move");
        });
  }
}

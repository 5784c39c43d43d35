package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.injection.NodeFailpoints.Action;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A group is rebuilt from a member that lacks the last entries. */
final class LaggingSurvivorTest extends RecoveryTestBase {
  private static final String COORDINATOR_ID = "coordinator-1";

  @Test
  void sourceThatLostItsSealIsSealedAgainAndKept() throws IOException {
    List<TestResource> resources = createResources(source, 4096);
    TestResource uncommitted = createResource(TestResource.Kind.REPOSITORY, source, 4096);
    String uncommittedPath = holdMove(uncommitted);
    String survivorId = stopCurrentFollower(source);
    List<String> movePaths =
        List.of(
            moveResource(resources.getFirst()), moveResource(resources.getLast()), uncommittedPath);
    String failpoint = "coordinator.before.CommitMove";
    cluster.getFailpoints(COORDINATOR_ID).setAction(failpoint, Action.BLOCK);
    gateway.postJson(uncommittedPath + "/release", Map.of());
    awaitFailpoint(COORDINATOR_ID, failpoint);
    cluster.killNode(COORDINATOR_ID);
    cluster.getFailpoints(COORDINATOR_ID).clearAction(failpoint);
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
  @ExpectedToFail(withExceptions = AssertionError.class, value = "lost-name-swap-not-repaired")
  void sweepRepeatsASwapOfNamesThatTheDirectoryLost() throws IOException {
    TestGroup directory = new TestGroup(cluster, FaultCluster.DIRECTORY_GROUP);
    JsonNode first = gateway.postJson("/repositories", Map.of("name", "swap/first"));
    gateway.postJson("/repositories", Map.of("name", "swap/second"));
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
  }

  @Test
  void sourceThatLostACompletedMoveIsSealedAgainAndReported() throws IOException {
    TestResource resource = createResource(TestResource.Kind.REPOSITORY, source, 4096);

    String survivorId = rollBackCompletedMove(resource);

    assertThat(readLog(survivorId)).contains("the directory no longer lists it");
    resource.completeWrite();
    resource.assertContent();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class, value = "rollback-leaves-unlisted-copy")
  void sourceThatLostACompletedMoveIsListedAgain() throws IOException {
    TestResource resource = createResource(TestResource.Kind.REPOSITORY, source, 4096);

    var _ = rollBackCompletedMove(resource);

    JsonNode copies = runMover("repo show " + resource.getName()).get("copies");
    assertThat(copies.findValuesAsText("namespace")).contains(source.name());
  }

  /** Rebuilds the source from a disk image that precedes the move; returns the survivor's id. */
  private String rollBackCompletedMove(TestResource resource) throws IOException {
    String survivorId = stopCurrentFollower(source);
    cluster.getDisk(survivorId).saveSnapshot();
    source.startMembers();
    sweepOldCopy(moveResource(resource), "COMPLETED");
    cluster.killNode(survivorId);
    cluster.getDisk(survivorId).restoreSnapshot();
    rebuildGroup(source, survivorId);
    awaitLogMessage(survivorId, resource.getName() + " has lost the Seal");
    waitUntil(
        "a sweep reports the old copy",
        () -> gateway.tryPostJson("/sweeps", Map.of()).body().contains(resource.getName()));
    return survivorId;
  }
}

package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.injection.NodeFailpoints.Action;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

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

  /** Stops a follower once it has every committed entry, and returns its id. */
  private String stopCurrentFollower(TestGroup group) throws IOException {
    String nodeId = group.awaitFollower();
    long commitIndex = group.getCommitIndex();
    waitUntil(
        nodeId + " has every entry",
        () -> cluster.getGroupStatus(nodeId).getCommitIndex() >= commitIndex);
    cluster.killNode(nodeId);
    return nodeId;
  }

  private void rebuildGroup(TestGroup group, String survivorId) throws IOException {
    for (String lostId : group.getPeerIds(survivorId)) {
      cluster.killNode(lostId);
      cluster.getDisk(lostId).wipeData();
    }
    tryMover("node", "rebuild-group", survivorId, "--accept-data-loss").assertSuccess();
    group.startMembers();
  }
}

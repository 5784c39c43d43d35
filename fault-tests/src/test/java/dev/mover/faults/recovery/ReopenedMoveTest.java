package dev.mover.faults.recovery;

import dev.mover.faults.fixture.WitnessFiles;
import dev.mover.faults.injection.FaultCluster;
import dev.mover.protocol.GroupStatus;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The directory loses the end of a move while the coordinator keeps running. */
final class ReopenedMoveTest extends RecoveryTestBase {
  @Test
  void coordinatorFinishesTheMoveAgain() throws IOException {
    TestGroup directory = new TestGroup(cluster, FaultCluster.DIRECTORY_GROUP);
    TestResource resource = createResource(TestResource.Kind.REPOSITORY, source, 4096);
    String movePath = holdMove(resource);
    directory.forEachMember(cluster::killNode);
    directory.forEachMember(id -> cluster.getDisk(id).saveSnapshot());
    directory.startMembers();
    gateway.postJson(movePath + "/release", Map.of());
    awaitSwitch(movePath);
    awaitLogMessage(COORDINATOR_ID, " ended");
    resource.completeWrite();
    GroupStatus status = cluster.getGroupStatus(directory.awaitLeader());
    source.forEachMember(
        id ->
            waitUntil(
                id + " has stored the position",
                () -> WitnessFiles.hasWitnessed(cluster.getCluster().getNode(id), status)));

    directory.forEachMember(cluster::killNode);
    directory.forEachMember(id -> cluster.getDisk(id).restoreSnapshot());
    directory.forEachMember(cluster::startNode);
    String forcedId = directory.getMemberIds().getFirst();
    awaitLogMessage(forcedId, "their disks were rolled back");
    tryMover("node", "force-recover", forcedId, "--accept-data-loss").assertSuccess();
    directory.startMembers();

    awaitSwitch(movePath);
    resource.completeWrite();
    resource.assertContent();
  }

  private void awaitSwitch(String movePath) throws IOException {
    waitUntil(
        movePath + " has switched",
        () -> gateway.getJson(movePath).get("state").asText().equals("SWITCHED"));
  }
}

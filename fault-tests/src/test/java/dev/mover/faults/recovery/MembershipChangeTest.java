package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.recovery.TestResource.Kind;
import dev.mover.protocol.GroupMember;
import dev.mover.protocol.GroupStatus;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The operator's commands for members that are lost for good, through the command line. */
final class MembershipChangeTest extends RecoveryTestBase {
  @ParameterizedTest
  @ValueSource(strings = {"ns-1", FaultCluster.DIRECTORY_GROUP})
  void forcedRecoveryAndReplacementsKeepEveryWrite(String groupName) throws IOException {
    TestGroup group = new TestGroup(cluster, groupName);
    List<String> originalIds = group.getMemberIds();
    String deadId = originalIds.getFirst();
    String restartedId = originalIds.getLast();
    try (WriteLoad load = new WriteLoad(createClients(group))) {
      cluster.killNode(deadId);
      load.completeWrites();
      cluster.killNode(restartedId);
      cluster.startNode(restartedId);
      waitUntil(
          restartedId + " waits only for " + deadId,
          () ->
              cluster.getGroupStatus(restartedId).getAwaitedNodeIdsList().equals(List.of(deadId)));

      assertThat(tryMover("node", "force-recover", restartedId).assertFailure())
          .contains("--accept-data-loss");
      assertThat(cluster.getGroupStatus(restartedId).getPhase())
          .isEqualTo(GroupStatus.Phase.RECOVERING);
      tryMover("node", "force-recover", restartedId, "--accept-data-loss").assertSuccess();
      load.completeWrites();

      for (String nodeId : originalIds) {
        tryMover("node", "replace", nodeId).assertSuccess();
        load.completeWrites();
      }
      assertThat(cluster.getGroupStatus(group.awaitLeader()).getMembersList())
          .allMatch(GroupMember::getVoter)
          .extracting(member -> member.getNode().getNodeId())
          .hasSize(3)
          .doesNotContainAnyElementsOf(originalIds);
    }
    // Every other role must have learned the new addresses.
    TestResource resource = createResource(Kind.REPOSITORY, source, MEBIBYTE);
    sweepOldCopy(moveResource(resource), "COMPLETED");
    resource.assertContent();
  }

  @Test
  void addedNamespaceWithDeadMemberIsDrainedAndEmptied() throws IOException {
    tryMover("namespace", "add", "ns-3").assertSuccess();
    TestGroup namespace = new TestGroup(cluster, "ns-3");
    try (WriteLoad load = new WriteLoad(createClients(namespace))) {
      String deadId = namespace.awaitLeader();
      cluster.killNode(deadId);
      load.completeWrites();

      tryMover("drain", "start", "ns-3", "--to", "ns-2", "--wait").assertSuccess();
      assertThat(tryMover("sweep", "run").stdout()).contains(deadId);
      JsonNode moves = gateway.getJson("/moves?namespace=ns-3");
      assertThat(moves.findValuesAsText("state")).containsExactly("SWITCHED", "SWITCHED");
      tryMover("node", "remove", namespace.getPeerIds(deadId).getFirst()).assertFailure();
      tryMover("namespace", "remove", "ns-3").assertFailure();

      tryMover("node", "remove", deadId).assertSuccess();
      for (String moveId : moves.findValuesAsText("id")) {
        sweepOldCopy("/moves/" + moveId, "COMPLETED");
      }
      for (String nodeId : namespace.getMemberIds()) {
        for (String child : List.of("copies", "quarantine", "trash")) {
          assertThat(cluster.getDisk(nodeId).dataDirectory().resolve(child)).isEmptyDirectory();
        }
      }
      tryMover("namespace", "remove", "ns-3").assertSuccess();
    }
  }
}

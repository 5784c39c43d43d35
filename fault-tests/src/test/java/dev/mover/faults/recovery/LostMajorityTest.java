package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.faults.fixture.TestCluster;
import dev.mover.faults.injection.FaultCluster;
import dev.mover.protocol.GroupMember;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two of a group's three members are lost permanently. */
final class LostMajorityTest extends RecoveryTestBase {
  @ParameterizedTest
  @ValueSource(strings = {"ns-1", FaultCluster.DIRECTORY_GROUP})
  void groupIsRebuiltFromItsSurvivor(String groupName) throws IOException {
    List<TestResource> resources = createResources(source, 4096);
    TestGroup group = new TestGroup(cluster, groupName);
    String survivorId = group.awaitFollower();
    List<String> lostIds = group.getPeerIds(survivorId);
    long commitIndex = group.getCommitIndex();
    waitUntil(
        survivorId + " has every entry",
        () -> cluster.getGroupStatus(survivorId).getCommitIndex() >= commitIndex);
    TestCluster commands = TestCluster.attach(cluster.getCluster().getDirectory());
    String[] rebuild = {"node", "rebuild-group", survivorId, "--accept-data-loss"};
    assertThat(commands.tryMover(rebuild).assertFailure()).contains("in use");
    group.forEachMember(cluster::killNode);
    cluster.getDisk(lostIds.getFirst()).wipeData();
    assertThat(commands.tryMover("node", "rebuild-group", survivorId).assertFailure())
        .contains("permanently loses");

    commands.tryMover(rebuild).assertSuccess();
    cluster.startNode(survivorId);
    cluster.startNode(lostIds.getFirst());
    waitUntil(
        "the empty member votes",
        () ->
            cluster.getGroupStatus(survivorId).getMembersList().stream()
                    .filter(GroupMember::getVoter)
                    .count()
                == 2);
    commands.tryMover("node", "replace", lostIds.getLast()).assertSuccess();
    cluster.getCluster().reloadNodes();
    group.startMembers();
    cluster.killNode(survivorId);

    for (TestResource resource : resources) {
      resource.assertContent();
      resource.completeWrite();
      assertMoveState(moveResource(resource), "SWITCHED");
      resource.assertContent();
    }
  }
}

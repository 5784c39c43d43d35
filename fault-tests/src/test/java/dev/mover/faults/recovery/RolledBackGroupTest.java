package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.faults.fixture.TestCluster;
import dev.mover.faults.fixture.WitnessFiles;
import dev.mover.faults.injection.FaultCluster;
import dev.mover.protocol.GroupStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every member of a group is restored from a disk image, and its witnesses restart too. */
final class RolledBackGroupTest extends RecoveryTestBase {
  @ParameterizedTest
  @ValueSource(strings = {"ns-1", FaultCluster.DIRECTORY_GROUP})
  void groupRefusesUntilTheLossIsAccepted(String groupName) throws IOException {
    TestGroup group = new TestGroup(cluster, groupName);
    boolean isDirectory = groupName.equals(FaultCluster.DIRECTORY_GROUP);
    TestGroup witnesses =
        isDirectory ? source : new TestGroup(cluster, FaultCluster.DIRECTORY_GROUP);
    // Every other node witnesses the directory, and would know its position without a file.
    List<String> stoppedIds = new ArrayList<>(isDirectory ? cluster.getNodeIds() : List.of());
    stoppedIds.removeAll(group.getMemberIds());
    stoppedIds.removeAll(witnesses.getMemberIds());
    TestResource resource = createResource(TestResource.Kind.REPOSITORY, source, 4096);
    group.forEachMember(cluster::killNode);
    group.forEachMember(id -> cluster.getDisk(id).saveSnapshot());
    group.startMembers();
    var _ = createResource(TestResource.Kind.REPOSITORY, source, 4096);
    GroupStatus status = cluster.getGroupStatus(group.awaitLeader());
    witnesses.forEachMember(
        id ->
            waitUntil(
                id + " has stored the position",
                () -> WitnessFiles.hasWitnessed(cluster.getCluster().getNode(id), status)));

    group.forEachMember(cluster::killNode);
    witnesses.forEachMember(cluster::killNode);
    for (String nodeId : stoppedIds) {
      cluster.killNode(nodeId);
    }
    group.forEachMember(id -> cluster.getDisk(id).restoreSnapshot());
    witnesses.forEachMember(cluster::startNode);
    witnesses.forEachMember(
        id -> waitUntil(id + " answers", () -> cluster.findGroupStatus(id).isPresent()));
    group.forEachMember(cluster::startNode);

    for (String nodeId : group.getMemberIds()) {
      awaitLogMessage(nodeId, "their disks were rolled back");
      assertThat(cluster.getGroupStatus(nodeId).getPhase()).isEqualTo(GroupStatus.Phase.RECOVERING);
    }
    for (String nodeId : stoppedIds) {
      cluster.startNode(nodeId);
    }
    TestCluster.attach(cluster.getCluster().getDirectory())
        .tryMover("node", "force-recover", group.getMemberIds().getFirst(), "--accept-data-loss")
        .assertSuccess();
    group.startMembers();
    witnesses.startMembers();
    cluster.getCluster().start();
    resource.assertContent();
    resource.completeWrite();
  }
}

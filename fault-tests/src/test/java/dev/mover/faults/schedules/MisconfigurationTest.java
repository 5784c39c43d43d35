package dev.mover.faults.schedules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mover.cli.cluster.LocalNode;
import dev.mover.faults.fixture.TestCluster;
import dev.mover.faults.fixture.WitnessFiles;
import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.injection.NodeDisk;
import dev.mover.faults.injection.NodeFailpoints;
import dev.mover.faults.schedules.TestResource.Kind;
import dev.mover.protocol.GroupStatus;
import dev.mover.protocol.RunSweepResponse;
import dev.mover.protocol.SweptCopy;
import dev.mover.protocol.namespace.Copies;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.config.NodeConfig;
import dev.mover.runtime.config.NodeRole;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** F2: neither a wrong directory state nor a shared data directory causes a deletion. */
class MisconfigurationTest extends ScheduleTestBase {
  private static final String READ_FAILPOINT = "directory.readBackup";
  private static final String UNLISTED_REASON = "the directory has no record of this copy";

  @Test
  void aSweepAgainstAStaleDirectoryDeletesNothing() throws IOException {
    TestResource moved = createResource(Kind.VOLUME);
    TestResource returned = createResource(Kind.REPOSITORY);
    TestResource released = createResource(Kind.REPOSITORY);
    TestResource reopened = createResource(Kind.REPOSITORY);
    cluster.moveResource(returned, DESTINATION);
    String moveId = cluster.holdMove(released, DESTINATION);
    reopened.closeResource();
    stopDirectory(NodeDisk::saveSnapshot);
    cluster.healFaults();

    reopened.reopenResource();
    cluster.releaseMove(moveId);
    cluster.sweepUntilReplicaCount(released, 3);
    cluster.sweepUntilReplicaCount(returned, 3);
    cluster.moveResource(returned, SOURCE);
    cluster.moveResource(moved, DESTINATION);
    TestResource created = createResource(Kind.REPOSITORY);
    List<TestResource> listedResources = List.of(moved, returned, released, reopened);
    ParallelTasks.runAll(listedResources, 1, TestResource::writeNewKey);
    List<Path> replicas = cluster.listReplicas();

    awaitWitnessesOfDirectory();
    stopDirectory(NodeDisk::restoreSnapshot);
    // The directory stays stale while it can read no namespace.
    for (String memberId : faults.getNodeIds(NodeRole.DIRECTORY)) {
      faults.getFailpoints(memberId).setAction(READ_FAILPOINT, NodeFailpoints.Action.THROW);
    }
    startRolledBackDirectory();

    assertThat(moved.showResource().get("namespace").asText()).isEqualTo(SOURCE);
    RunSweepResponse sweep = assertSweepsDeleteNothing(replicas);
    assertThat(findKeptReason(sweep, created, 1)).contains(UNLISTED_REASON);
    assertThat(findKeptReason(sweep, moved, 2)).contains(UNLISTED_REASON);
    assertThat(findKeptReason(sweep, returned, 3)).contains(UNLISTED_REASON);
    ParallelTasks.runAll(listedResources, 1, TestResource::assertContent);

    for (String memberId : faults.getNodeIds(NodeRole.DIRECTORY)) {
      faults.getFailpoints(memberId).clearAction(READ_FAILPOINT);
    }
    ScheduleCluster.waitUntil(
        "the directory lists the destination",
        () -> moved.showResource().get("namespace").asText().equals(DESTINATION));
    cluster.sweepUntilReplicaCount(moved, 3);
    cluster.sweepUntilReplicaCount(returned, 3);
    ParallelTasks.runAll(listedResources, 1, TestResource::assertContent);
  }

  @Test
  void aSecondNodeOnOneDataDirectoryIsRefusedWhetherOrNotTheOwnerRuns() throws IOException {
    TestResource resource = createResource(Kind.REPOSITORY);
    NodeConfig owner = faults.getCluster().getNamespaceNodes(SOURCE).getFirst().getConfig();
    LocalNode second = faults.getCluster().getNamespaceNodes(DESTINATION).getFirst();
    Path originalDirectory = second.getConfig().dataDirectory();
    Path savedDirectory = originalDirectory.resolveSibling("saved-data");
    faults.killNode(second.getId());
    Files.move(originalDirectory, savedDirectory);
    Files.createSymbolicLink(originalDirectory, owner.dataDirectory());
    try {
      assertThatThrownBy(() -> faults.startNode(second.getId()))
          .hasMessageContaining("is in use by another running node");
      faults.killNode(owner.id());
      assertThatThrownBy(() -> faults.startNode(second.getId()))
          .hasMessageContaining("belongs to storage node " + owner.id());
    } finally {
      Files.delete(originalDirectory);
      Files.move(savedDirectory, originalDirectory);
    }

    cluster.healFaults();
    cluster.moveResource(resource, DESTINATION);
    cluster.assertConverges(resource, DESTINATION);
  }

  private void awaitWitnessesOfDirectory() throws IOException {
    GroupStatus status = faults.getGroupStatus(faults.awaitLeader(FaultCluster.DIRECTORY_GROUP));
    for (LocalNode node : faults.getCluster().getNodes(NodeRole.STORAGE)) {
      ScheduleCluster.waitUntil(
          node.getId() + " has stored the directory's position",
          () -> WitnessFiles.hasWitnessed(node, status));
    }
  }

  private void stopDirectory(ParallelTasks.Action<NodeDisk> diskAction) throws IOException {
    List<String> memberIds = faults.getNodeIds(NodeRole.DIRECTORY);
    cluster.killNodes(memberIds);
    for (String memberId : memberIds) {
      diskAction.run(faults.getDisk(memberId));
    }
  }

  /** It refuses to start once a witness has seen a later entry, until the loss is accepted. */
  private void startRolledBackDirectory() throws IOException {
    List<String> memberIds = faults.getNodeIds(NodeRole.DIRECTORY);
    for (String memberId : memberIds) {
      faults.startNode(memberId);
    }
    Path logFile = faults.getCluster().getNode(memberIds.getFirst()).getLogFile();
    ScheduleCluster.waitUntil(
        "the directory has refused to start",
        () ->
            Files.readString(logFile, StandardCharsets.ISO_8859_1)
                .contains("their disks were rolled back"));
    TestCluster.attach(faults.getCluster().getDirectory())
        .tryMover("node", "force-recover", memberIds.getFirst(), "--accept-data-loss")
        .assertSuccess();
    cluster.healFaults();
  }

  /** The second sweep acts on whatever the first recorded in the directory. */
  private RunSweepResponse assertSweepsDeleteNothing(List<Path> expectedReplicas)
      throws IOException {
    cluster.runSweep(0);
    RunSweepResponse sweep = cluster.runSweep(0);
    assertThat(sweep.getErrorsList()).isEmpty();
    assertThat(cluster.listReplicas()).containsAll(expectedReplicas);
    return sweep;
  }

  private static String findKeptReason(RunSweepResponse sweep, TestResource resource, long epoch) {
    return sweep.getKeptList().stream()
        .filter(copy -> copy.getCopy().equals(Copies.createId(resource.getId(), epoch)))
        .map(SweptCopy::getReason)
        .collect(Collectors.joining());
  }
}

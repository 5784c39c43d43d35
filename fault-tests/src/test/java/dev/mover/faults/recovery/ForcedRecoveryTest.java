package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.recovery.TestResource.Kind;
import dev.mover.runtime.config.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** A source loses a Seal in a forced recovery. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class ForcedRecoveryTest extends RecoveryTestBase {
  /** Unlike an AssertionError, no set-up step throws it. */
  static final class DivergentWriteException extends Exception {
    private static final long serialVersionUID = 1;
  }

  @Override
  Settings createSettings() {
    return super.createSettings().with("gateway.holdTimeout", "10s");
  }

  @Test
  @Order(1)
  void sourceHoldsItsClientsUntilADestinationThatIsCutOffAnswers() throws IOException {
    String rolledBackId = saveMemberDisk();
    TestResource other = createResource(Kind.REPOSITORY, source, 4096);
    TestResource moved = createResource(Kind.REPOSITORY, source, 4096);
    // The Pin is lost too, so only the directory knows of the move.
    String laggingId = isolateFollower(rolledBackId);
    String movePath = startMoveWithoutCommit(moved);
    rollBackSource(rolledBackId, laggingId);
    network.partitionNodes(source.getMemberIds(), destination.getMemberIds());

    forceRecovery(rolledBackId);

    assertThat(moved.tryWrite()).as("the first write is acknowledged").isFalse();
    other.completeWrite();
    gateway.postJson(movePath + "/cancel", Map.of());
    cluster.startNode(COORDINATOR_ID);
    assertThat(moved.tryWrite()).as("a later write is acknowledged").isFalse();
    network.healAllLinks();
    awaitMove(movePath, "SWITCHED");
    moved.completeWrite();
    moved.assertContent();
  }

  @Test
  @Order(2)
  void withoutTheDirectoryOnlyPinnedCopiesAreHeld() throws IOException {
    String rolledBackId = saveMemberDisk();
    TestResource other = createResource(Kind.REPOSITORY, source, 4096);
    TestResource moved = createResource(Kind.REPOSITORY, source, 4096);
    TestResource unsealed = createResource(Kind.REPOSITORY, source, 4096);
    String movePath = holdMove(moved);
    var _ = holdMove(unsealed);
    String laggingId = isolateFollower(rolledBackId);
    activateWithoutCommit(movePath);
    rollBackSource(rolledBackId, laggingId);
    getDirectory().forEachMember(cluster::killNode);

    forceRecovery(rolledBackId);

    other.completeWrite();
    assertThat(moved.tryWrite()).as("a write to the source is acknowledged").isFalse();
    getDirectory().startMembers();
    unsealed.completeWrite();
    cluster.startNode(COORDINATOR_ID);
    awaitMove(movePath, "SWITCHED");
    moved.completeWrite();
    moved.assertContent();
  }

  /** The previous tests have forced the source. */
  @Test
  @Order(3)
  void laterLeaderServesAPinnedCopyWithoutTheDirectory() throws IOException {
    TestResource resource = createResource(Kind.REPOSITORY, source, 4096);
    var _ = holdMove(resource);
    source.awaitTruncation();
    source.forEachMember(cluster::killNode);
    source.startMembers();
    resource.completeWrite();
    getDirectory().forEachMember(cluster::killNode);
    destination.forEachMember(cluster::killNode);

    cluster.killNode(source.awaitLeader());

    resource.completeWrite();
    resource.assertContent();
  }

  @Test
  @Order(4)
  void sourceThatLostThePinHoldsItsClientsWithoutTheDirectory()
      throws IOException, DivergentWriteException {
    String rolledBackId = saveMemberDisk();
    TestResource other = createResource(Kind.REPOSITORY, source, 4096);
    TestResource moved = createResource(Kind.REPOSITORY, source, 4096);
    String laggingId = isolateFollower(rolledBackId);
    String movePath = startMoveWithoutCommit(moved);
    rollBackSource(rolledBackId, laggingId);
    getDirectory().forEachMember(cluster::killNode);

    forceRecovery(rolledBackId);

    other.completeWrite();
    boolean isAcknowledged = moved.tryWrite();
    getDirectory().startMembers();
    awaitLogMessage(source.awaitLeader(), moved.getName() + " has lost the Seal");
    cluster.startNode(COORDINATOR_ID);
    awaitMove(movePath, "SWITCHED");
    if (isAcknowledged) {
      throw new DivergentWriteException();
    }
  }

  @Test
  @Order(5)
  void sourceFindsTheTombstoneOfItsSuccessorWithoutTheDirectory() throws IOException {
    String rolledBackId = saveMemberDisk();
    TestResource other = createResource(Kind.REPOSITORY, source, 4096);
    TestResource moved = createResource(Kind.REPOSITORY, source, 4096);
    Path oldReplica = locateReplica(moved, source.awaitLeader());
    String laggingId = isolateFollower(rolledBackId);
    awaitMove(startMove(moved, destination), "SWITCHED");
    gateway.postJson("/repositories/delete", Map.of("name", moved.getName()));
    gateway.postJson("/repositories/purge", Map.of("name", moved.getName()));
    rollBackSource(rolledBackId, laggingId);
    getDirectory().forEachMember(cluster::killNode);

    forceRecovery(rolledBackId);

    other.completeWrite();
    assertThat(readLog(source.awaitLeader()))
        .contains(oldReplica.getFileName() + " serves no client until the directory answers");
    getDirectory().startMembers();
  }

  private TestGroup getDirectory() {
    return new TestGroup(cluster, FaultCluster.DIRECTORY_GROUP);
  }

  private String startMoveWithoutCommit(TestResource resource) throws IOException {
    String failpoint = "coordinator.before.CommitMove";
    cluster.getFailpoints(COORDINATOR_ID).setAction(failpoint, Action.BLOCK);
    String movePath = startMove(resource, destination);
    awaitFailpoint(COORDINATOR_ID, failpoint);
    cluster.killNode(COORDINATOR_ID);
    cluster.getFailpoints(COORDINATOR_ID).clearAction(failpoint);
    return movePath;
  }

  /** Saves the disk of one member of the source, and returns its id. */
  private String saveMemberDisk() throws IOException {
    String nodeId = stopCurrentFollower(source);
    cluster.getDisk(nodeId).saveSnapshot();
    source.startMembers();
    return nodeId;
  }

  /** Cuts off a follower once it has every entry. It keeps running, so it needs no directory. */
  private String isolateFollower(String excludedId) throws IOException {
    String nodeId =
        source.getPeerIds(source.awaitLeader()).stream()
            .filter(id -> !id.equals(excludedId))
            .findFirst()
            .orElseThrow();
    long commitIndex = source.getCommitIndex();
    waitUntil(
        nodeId + " has every entry",
        () -> cluster.getGroupStatus(nodeId).getCommitIndex() >= commitIndex);
    network.partitionNodes(List.of(nodeId), source.getPeerIds(nodeId));
    return nodeId;
  }

  /** Stops the peers of {@code laggingId}, restores one's disk and erases the other's. */
  private void rollBackSource(String rolledBackId, String laggingId) throws IOException {
    for (String nodeId : source.getPeerIds(laggingId)) {
      cluster.killNode(nodeId);
      if (nodeId.equals(rolledBackId)) {
        cluster.getDisk(nodeId).restoreSnapshot();
      } else {
        cluster.getDisk(nodeId).wipeData();
      }
    }
    // The partition holds the bytes of the lost entries, and would deliver them.
    network.resetConnections(List.of(laggingId));
    network.healAllLinks();
  }

  private void forceRecovery(String nodeId) throws IOException {
    cluster.startNode(nodeId);
    waitUntil(
        nodeId + " waits for one member",
        () -> cluster.getGroupStatus(nodeId).getAwaitedNodeIdsCount() == 1);
    tryMover("node", "force-recover", nodeId, "--accept-data-loss").assertSuccess();
    var _ = source.awaitLeader();
  }
}

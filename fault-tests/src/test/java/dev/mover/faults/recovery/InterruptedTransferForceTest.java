package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.faults.injection.NodeFailpoints.Action;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A forced recovery loses writes that a follower has copied in an unfinished state transfer. */
final class InterruptedTransferForceTest extends RecoveryTestBase {
  private static final String INSTALL_FAILPOINT = "storage.installCheckpoint";
  private static final String CHECKPOINT_FAILPOINT = "storage.writeCheckpoint";

  @ParameterizedTest(name = "the follower needs another transfer: {0}")
  @ValueSource(booleans = {false, true})
  void followerStoresTheWritesOfTheNewHistory(boolean needsTransfer) throws IOException {
    List<TestResource> resources = createResources(source, 4096);
    source.awaitTruncation();
    String followerId = source.awaitFollower();
    String forcedId = source.getPeerIds(followerId).getFirst();
    String lostId = source.getPeerIds(followerId).getLast();
    saveLongerLog(forcedId, followerId, needsTransfer);
    transferUnrecordedWrites(resources, followerId);
    source.forEachMember(cluster::killNode);
    cluster.getFailpoints(followerId).clearAction(INSTALL_FAILPOINT);
    cluster.getDisk(lostId).wipeData();
    cluster.getDisk(forcedId).restoreSnapshot();

    cluster.getFailpoints(forcedId).setAction(CHECKPOINT_FAILPOINT, Action.BLOCK);
    forceRecovery(List.of(forcedId, followerId), lostId);
    assertThat(source.awaitLeader()).isEqualTo(forcedId);
    for (TestResource resource : resources) {
      resource.completeWrite();
    }
    cluster.getFailpoints(forcedId).clearAction(CHECKPOINT_FAILPOINT);
    source.startMembers();

    for (TestResource resource : resources) {
      awaitCompleteReplicas(resource, source);
      resource.completeWrite();
      awaitCompleteReplicas(resource, source);
    }
  }

  @Test
  void followerThatHasCopiedTheCheckpointSkipsNoEntry() throws IOException {
    List<TestResource> resources = createResources(source, 4096);
    String followerId = source.awaitFollower();
    String forcedId = source.getPeerIds(followerId).getFirst();
    String lostId = source.getPeerIds(followerId).getLast();
    saveLongerLog(forcedId, followerId, /* truncatesLog= */ true);
    transferUnrecordedWrites(resources, followerId);
    long previousIndex = cluster.getGroupStatus(followerId).getAppliedIndex();
    cluster.killNode(forcedId);
    cluster.killNode(lostId);
    cluster.getFailpoints(followerId).clearAction(INSTALL_FAILPOINT);
    waitUntil(
        followerId + " has installed the checkpoint",
        () -> cluster.getGroupStatus(followerId).getAppliedIndex() > previousIndex);
    cluster.getDisk(lostId).wipeData();
    cluster.getDisk(forcedId).restoreSnapshot();

    forceRecovery(List.of(forcedId), lostId);
    // Since its restart, the follower has waited for the logs that the others reported then.
    tryMover("node", "force-recover", followerId, "--accept-data-loss").assertSuccess();
    waitUntil(
        "the group has a leader, or asks for a rebuild",
        () -> cluster.findLeader(source.name()).isPresent() || asksForRebuild(followerId));
    if (asksForRebuild(followerId)) {
      cluster.killNode(followerId);
      rebuildGroup(source, followerId);
    }

    for (TestResource resource : resources) {
      resource.completeWrite();
    }
    source.startMembers();
    for (TestResource resource : resources) {
      awaitCompleteReplicas(resource, source);
    }
  }

  private boolean asksForRebuild(String nodeId) throws IOException {
    return readLog(nodeId).contains("run 'node rebuild-group " + nodeId + "'");
  }

  /** Leaves the stopped follower running, with the writes in its files but not in its log. */
  private void transferUnrecordedWrites(List<TestResource> resources, String followerId)
      throws IOException {
    for (TestResource resource : resources) {
      resource.writeUnrecordedData();
      resource.writeUnrecordedData();
    }
    source.awaitTruncation(followerId);
    cluster.getFailpoints(followerId).setAction(INSTALL_FAILPOINT, Action.BLOCK);
    cluster.startNode(followerId);
    awaitFailpoint(followerId, INSTALL_FAILPOINT);
  }

  /** Stops the follower, and saves a disk whose log is longer, so that the follower cannot lead. */
  private void saveLongerLog(String nodeId, String followerId, boolean truncatesLog)
      throws IOException {
    if (!truncatesLog) {
      blockCheckpoints(nodeId);
    }
    awaitCommittedEntries(followerId);
    cluster.killNode(followerId);
    var _ = createResource(TestResource.Kind.VOLUME, source, 4096);
    awaitCommittedEntries(nodeId);
    if (truncatesLog) {
      source.awaitTruncation(followerId);
    }
    cluster.suspendNode(nodeId);
    cluster.getDisk(nodeId).saveSnapshot();
    cluster.resumeNode(nodeId);
    cluster.getFailpoints(nodeId).clearAction(CHECKPOINT_FAILPOINT);
  }

  private void awaitCommittedEntries(String nodeId) throws IOException {
    long commitIndex = source.getCommitIndex();
    waitUntil(
        nodeId + " has every entry",
        () -> cluster.getGroupStatus(nodeId).getCommitIndex() >= commitIndex);
  }

  private void forceRecovery(List<String> nodeIds, String lostId) throws IOException {
    for (String nodeId : nodeIds) {
      cluster.startNode(nodeId);
    }
    for (String nodeId : nodeIds) {
      waitUntil(
          nodeId + " waits only for " + lostId,
          () -> cluster.getGroupStatus(nodeId).getAwaitedNodeIdsList().equals(List.of(lostId)));
    }
    for (String nodeId : nodeIds) {
      tryMover("node", "force-recover", nodeId, "--accept-data-loss").assertSuccess();
    }
  }
}

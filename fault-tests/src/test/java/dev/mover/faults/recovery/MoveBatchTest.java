package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.injection.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A drain moves small resources in batches, in which each keeps its own guards and result. */
final class MoveBatchTest extends RecoveryTestBase {
  /** Only a copy's own transfer round, or a repair, reaches this. */
  private static final String SINGLE_RESTORE = "storage.fetchSnapshot";

  private static final String BATCH_SYNCED = "storage.restoreTransaction.synced";

  private final List<TestResource> resources = new ArrayList<>();

  @BeforeEach
  void createSmallResources() throws IOException {
    runMover("namespace open ns-1");
    resources.clear();
    for (int index = 0; index < 4; index++) {
      resources.addAll(createResources(source, 8192));
    }
  }

  @Test
  void smallResourcesNeedNoTransferRoundOfTheirOwn() throws IOException {
    destination.setFailpoint(SINGLE_RESTORE, Action.PASS);

    runMover("drain start ns-1 --max-bandwidth 10MiB");

    assertDrained();
    assertNoSingleRestore();
  }

  @ParameterizedTest
  @ValueSource(strings = {BATCH_SYNCED, "storage.afterRestore", "storage.afterCommit.VERIFY"})
  void destinationLeaderMayCrash(String failpoint) throws IOException {
    crashDuringDrain(destination.awaitLeader(), failpoint);
  }

  @Test
  void destinationFollowerMayCrashBeforeItsRenames() throws IOException {
    crashDuringDrain(destination.awaitFollower(), BATCH_SYNCED);
  }

  @Test
  void sourceLeaderMayCrashAfterSeal() throws IOException {
    crashDuringDrain(source.awaitLeader(), "storage.afterCommit.SEAL");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"storage.beforeRestore", "storage.restoreTransaction.locked", BATCH_SYNCED})
  void memberThatHangsIsLeftOutAndCatchesUp(String failpoint) throws IOException {
    String followerId = destination.awaitFollower();
    cluster.getFailpoints(followerId).setAction(failpoint, Action.BLOCK);

    runMover("drain start ns-1 --wait");
    for (TestResource resource : resources) {
      resource.writeData(4096);
    }
    assertThat(cluster.getFailpoints(followerId).isReached(failpoint)).isTrue();
    cluster.getFailpoints(followerId).clearAction(failpoint);

    assertDrained();
  }

  @Test
  void restartedSourceLeaderOpensNoReplicaToMoveIt() throws IOException {
    source.awaitTruncation();
    source.forEachMember(cluster::killNode);
    source.startMembers();
    String leaderId = source.awaitLeader();
    cluster.getFailpoints(leaderId).setAction("storage.openReplica", Action.PASS);
    String reclaim = "coordinator.reclaimDrainedCopy";
    cluster.getFailpoints(COORDINATOR_ID).setAction(reclaim, Action.BLOCK);

    runMover("drain start ns-1 --wait");

    assertThat(cluster.getFailpoints(leaderId).isReached("storage.openReplica")).isFalse();
    cluster.getFailpoints(COORDINATOR_ID).clearAction(reclaim);
    assertDrained();
  }

  @Test
  void sourceMembersThatCannotServeAreSkipped() throws IOException {
    destination.setFailpoint(SINGLE_RESTORE, Action.PASS);
    for (String nodeId : source.getPeerIds(source.awaitLeader())) {
      cluster.getFailpoints(nodeId).setAction("storage.serveSnapshot", Action.THROW);
    }

    runMover("drain start ns-1");

    assertDrained();
    assertNoSingleRestore();
  }

  @Test
  void writesAfterTheSnapshotsArrive() throws IOException {
    String leaderId = destination.awaitLeader();
    cluster.getFailpoints(leaderId).setAction(BATCH_SYNCED, Action.BLOCK);
    runMover("drain start ns-1");
    awaitFailpoint(leaderId, BATCH_SYNCED);

    // A large push is a payload, which only another restore carries.
    resources.get(0).writeData(4 * MEBIBYTE);
    resources.get(1).writeData(2 * MEBIBYTE);
    resources.get(2).writeData(4096);
    resources.get(3).writeData(4096);
    cluster.getFailpoints(leaderId).clearAction(BATCH_SYNCED);

    assertDrained();
  }

  @Test
  void writesAfterVerifyRejectOnlyTheirOwnSeal() throws IOException {
    String failpoint = "coordinator.before.Seal";
    cluster.getFailpoints(COORDINATOR_ID).setAction(failpoint, Action.BLOCK);
    runMover("drain start ns-1");
    awaitFailpoint(COORDINATOR_ID, failpoint);

    resources.get(0).writeData(4096);
    resources.get(1).writeData(4096);
    cluster.getFailpoints(COORDINATOR_ID).clearAction(failpoint);

    assertDrained();
  }

  @Test
  void cancellationDoesNotWaitForTheTransfer() throws IOException {

    destination.setFailpoint(BATCH_SYNCED, Action.BLOCK);

    runMover("drain start ns-1");
    awaitFailpoint(destination.awaitLeader(), BATCH_SYNCED);

    runMover("drain cancel ns-1");
    Polling.waitUntil(
        "no move is open",
        Duration.ofSeconds(30),
        () -> gateway.getJson("/moves?state=COPYING").get("items").isEmpty());
    destination.clearFailpoint(BATCH_SYNCED);

    runMover("drain start ns-1");
    assertDrained();
  }

  private void crashDuringDrain(String nodeId, String failpoint) throws IOException {
    cluster.getFailpoints(nodeId).setAction(failpoint, Action.HALT);
    runMover("drain start ns-1");
    awaitHalt(nodeId, failpoint);
    cluster.startNode(nodeId);

    assertDrained();
  }

  private void assertNoSingleRestore() {
    for (String nodeId : destination.getMemberIds()) {
      assertThat(cluster.getFailpoints(nodeId).isReached(SINGLE_RESTORE)).as(nodeId).isFalse();
    }
  }

  private void assertDrained() throws IOException {
    waitUntil(
        "ns-1 is empty",
        () -> gateway.getJson("/drains/ns-1").get("verdict").asText().equals("EMPTY"));
    for (TestResource resource : resources) {
      resource.assertContent();
      awaitCompleteReplicas(resource, destination);
    }
    for (String nodeId : destination.getMemberIds()) {
      assertThat(getDataDirectory(nodeId).resolve("incoming")).isEmptyDirectory();
    }
  }
}

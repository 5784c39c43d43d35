package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.injection.NodeFailpoints.Action;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** A drain reclaims small old copies in batches, in which each keeps its own guard and result. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class ReclaimBatchTest extends RecoveryTestBase {
  private static final String RECLAIM_FAILPOINT = "coordinator.before.Reclaim";

  /** Only a copy's own Reclaim, or the read-back of a large copy, reaches this. */
  private static final String SINGLE_RECLAIM = "storage.awaitSharedCall";

  private final List<TestResource> resources = new ArrayList<>();

  @Test
  @Order(1)
  void smallCopiesNeedNoReclaimOfTheirOwn() throws IOException {
    source.setFailpoint(SINGLE_RECLAIM, Action.PASS);
    drainUntilReclaim();

    cluster.getFailpoints(COORDINATOR_ID).clearAction(RECLAIM_FAILPOINT);

    waitUntil("ns-1 is empty", () -> readStatus().get("verdict").asText().equals("EMPTY"));
    for (String nodeId : source.getMemberIds()) {
      assertThat(cluster.getFailpoints(nodeId).isReached(SINGLE_RECLAIM)).as(nodeId).isFalse();
    }
  }

  @Test
  @Order(2)
  void copyThatHasGrownOrMovedOnIsReclaimedAlone() throws IOException {
    drainUntilReclaim();
    resources.get(0).writeData(6 * MEBIBYTE);
    runMover("namespace open ns-1");
    awaitMove(startMove(resources.get(1), source), "SWITCHED");

    cluster.getFailpoints(COORDINATOR_ID).clearAction(RECLAIM_FAILPOINT);

    waitUntil("no old copy remains", () -> readStatus().get("oldCopyCount").asInt() == 0);
    for (TestResource resource : resources) {
      resource.assertContent();
    }
  }

  /** It leaves a diverged copy. */
  @Test
  @Order(3)
  void editedOldCopyAndDamagedCurrentCopyKeepOnlyTheirOwnOldCopies() throws IOException {
    List<Path> oldReplicas = drainUntilReclaim();
    TestResource edited = resources.get(0);
    // The members rename their replicas into quarantine only for their checks.
    edited.addForeignWrite(oldReplicas.get(0));
    // Without a repair, the damage remains.
    destination.setFailpoint("storage.fetchSnapshot", Action.THROW);
    resources.get(1).corruptReplica(locateReplica(resources.get(1), destination.awaitFollower()));

    cluster.getFailpoints(COORDINATOR_ID).clearAction(RECLAIM_FAILPOINT);

    awaitLogMessage(COORDINATOR_ID, "is not intact");
    waitUntil(
        "only the damaged resource has an old copy",
        () -> readStatus().get("oldCopyCount").asInt() == 1);
    assertThat(readStatus().get("divergedCount").asInt()).isOne();
    assertThat(edited.hasForeignWrite(oldReplicas.get(0))).isTrue();
    assertThat(getQuarantinePath(oldReplicas.get(1))).isDirectory();

    destination.clearFailpoint("storage.fetchSnapshot");
    waitUntil("no old copy remains", () -> readStatus().get("oldCopyCount").asInt() == 0);
  }

  /** Returns one member's old replicas of {@link #resources}. */
  private List<Path> drainUntilReclaim() throws IOException {
    runMover("namespace open ns-1");
    resources.clear();
    for (int index = 0; index < 4; index++) {
      resources.addAll(createResources(source, 8192));
    }
    List<Path> replicas = new ArrayList<>();
    for (TestResource resource : resources) {
      awaitCompleteReplicas(resource, source);
      replicas.add(locateReplica(resource, source.awaitFollower()));
    }
    cluster.getFailpoints(COORDINATOR_ID).setAction(RECLAIM_FAILPOINT, Action.BLOCK);
    runMover("drain start ns-1 --wait");
    awaitFailpoint(COORDINATOR_ID, RECLAIM_FAILPOINT);
    for (TestResource resource : resources) {
      awaitCompleteReplicas(resource, destination);
    }
    return replicas;
  }

  private JsonNode readStatus() {
    return gateway.getJson("/drains/ns-1");
  }
}

package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.injection.NodeFailpoints;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** A drain deletes its old copies without a sweep, under the sweep's checks. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class DrainReclaimTest extends RecoveryTestBase {
  private static final String RECLAIM_FAILPOINT = "coordinator.reclaimDrainedCopy";

  @BeforeEach
  void openSource() {
    runMover("namespace open ns-1");
  }

  @Test
  @Order(1)
  void drainEmptiesItsSourceWithoutASweep() throws IOException {
    List<TestResource> resources = createResources(source, MEBIBYTE);

    runMover("drain start ns-1");

    waitUntil("ns-1 is empty", () -> readStatus().get("verdict").asText().equals("EMPTY"));
    assertThat(gateway.getJson("/sweeps").get("items")).isEmpty();
    for (TestResource resource : resources) {
      resource.assertContent();
    }
  }

  /** It leaves a diverged copy. */
  @Test
  @Order(3)
  void restartedCoordinatorReclaimsTheOldCopiesOfACompletedDrainButKeepsAnEditedOne()
      throws IOException {
    List<TestResource> resources = createResources(source, MEBIBYTE);
    TestResource edited = resources.getFirst();
    awaitCompleteReplicas(edited, source);
    Path editedReplica = locateReplica(edited, source.awaitFollower());
    cluster.getFailpoints(COORDINATOR_ID).setAction(RECLAIM_FAILPOINT, NodeFailpoints.Action.BLOCK);
    runMover("drain start ns-1 --wait");
    awaitFailpoint(COORDINATOR_ID, RECLAIM_FAILPOINT);
    cluster.killNode(COORDINATOR_ID);
    cluster.getFailpoints(COORDINATOR_ID).clearAction(RECLAIM_FAILPOINT);
    edited.addForeignWrite(editedReplica);

    cluster.startNode(COORDINATOR_ID);

    waitUntil("no old copy remains", () -> readStatus().get("oldCopyCount").asInt() == 0);
    assertThat(readStatus().get("divergedCount").asInt()).isOne();
    assertThat(edited.hasForeignWrite(editedReplica)).isTrue();
    assertThat(gateway.getJson("/sweeps").get("items")).isEmpty();
  }

  @Test
  @Order(2)
  void oldCopiesWaitForADeadMemberAndAreReclaimedWhenItReturns() throws IOException {
    int resourceCount = createResources(source, 4096).size();
    cluster.killNode(source.awaitFollower());

    runMover("drain start ns-1 --wait");
    assertThat(readStatus().get("oldCopyCount").asInt()).isEqualTo(resourceCount);
    source.startMembers();

    waitUntil("ns-1 is empty", () -> readStatus().get("verdict").asText().equals("EMPTY"));
    assertThat(gateway.getJson("/sweeps").get("items")).isEmpty();
  }

  private JsonNode readStatus() {
    return gateway.getJson("/drains/ns-1");
  }
}

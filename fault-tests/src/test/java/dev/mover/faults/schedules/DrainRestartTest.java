package dev.mover.faults.schedules;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.runtime.config.NodeRole;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** One drain continues, with no operator action, through restarts of every role. */
class DrainRestartTest extends ScheduleTestBase {
  private static final int RESOURCE_COUNT = 12;

  @Test
  void aDrainUnderWritesSurvivesARestartOfEachRoleAndOfTheWholeCluster() throws IOException {
    List<TestResource> resources = createResources(RESOURCE_COUNT);
    List<Breakpoint> seals = new ArrayList<>();
    for (TestResource resource : resources) {
      seals.add(cluster.blockCoordinators("before.Seal", resource));
    }
    List<List<String>> restartedGroups =
        List.of(
            cluster.getCoordinatorIds(),
            faults.getMemberIds(SOURCE),
            faults.getMemberIds(DESTINATION),
            faults.getNodeIds(NodeRole.DIRECTORY),
            faults.getNodeIds(NodeRole.GATEWAY),
            faults.getNodeIds());

    try (BackgroundWriters writers = new BackgroundWriters(resources)) {
      writers.awaitProgress();
      cluster.postRequest("/drains", Map.of("namespace", SOURCE, "concurrency", 3));
      for (List<String> nodeIds : restartedGroups) {
        finishOneMove(seals);
        assertThat(readDrain().get("state").asText()).isEqualTo("RUNNING");
        cluster.killNodes(nodeIds);
        faults.getCluster().start();
      }
      cluster.healFaults();
      ScheduleCluster.waitUntil(
          "the drain ends", () -> !readDrain().get("state").asText().equals("RUNNING"));
      writers.awaitProgress();
    }

    JsonNode drain = readDrain();
    assertThat(drain.get("state").asText()).as("%s", drain).isEqualTo("COMPLETED");
    assertThat(drain.get("movedCount").asInt()).isEqualTo(RESOURCE_COUNT);
    for (TestResource resource : resources) {
      cluster.assertConverges(resource, DESTINATION);
    }
  }

  /**
   * Releases one blocked move, removes its breakpoint from {@code seals} and waits for its switch.
   */
  private void finishOneMove(List<Breakpoint> seals) throws IOException {
    Predicate<Breakpoint> isReached = seal -> seal.findReachedNode().isPresent();
    ScheduleCluster.waitUntil("a move reaches Seal", () -> seals.stream().anyMatch(isReached));
    Breakpoint seal = seals.stream().filter(isReached).findFirst().orElseThrow();
    seals.remove(seal);
    seal.releaseThreads();
    ScheduleCluster.waitUntil(
        "the released move switches",
        () -> readDrain().get("movedCount").asInt() == RESOURCE_COUNT - seals.size());
  }

  private JsonNode readDrain() throws IOException {
    return cluster.getApi(0).get("/drains/" + SOURCE);
  }
}

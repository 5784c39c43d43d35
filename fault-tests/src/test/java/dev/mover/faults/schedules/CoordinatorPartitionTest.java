package dev.mover.faults.schedules;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.cli.cluster.ClusterSpec;
import dev.mover.runtime.config.Settings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A coordinator that reaches the directory but no storage node leaves its work to the other. */
class CoordinatorPartitionTest extends ScheduleTestBase {
  /** Without a takeover, the other coordinator owns every move with probability 2^-16. */
  private static final int RESOURCE_COUNT = 16;

  @Override
  ClusterSpec createSpec(Settings settings) {
    return new ClusterSpec(2, 1, 2, 3, settings);
  }

  @Test
  void movesAndSweepsFinishWhileOneCoordinatorIsCutOffFromStorage() throws IOException {
    List<TestResource> resources = createResources(RESOURCE_COUNT);
    List<String> cutOffIds = cluster.getCoordinatorIds().subList(0, 1);
    faults.getNetwork().partitionNodes(cutOffIds, faults.getMemberIds(SOURCE));
    faults.getNetwork().partitionNodes(cutOffIds, faults.getMemberIds(DESTINATION));

    List<String> moveIds = new ArrayList<>();
    for (TestResource resource : resources) {
      moveIds.add(cluster.startMove(resource, DESTINATION));
    }

    for (String moveId : moveIds) {
      cluster.awaitSwitch(moveId);
    }
    assertThat(cluster.postRequest("/sweeps", Map.of()).get("errors")).isEmpty();
    for (TestResource resource : resources) {
      resource.assertContent();
    }
  }
}

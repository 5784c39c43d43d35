package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.injection.NodeFailpoints.Action;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The read-back follows Quarantine, so whatever it finds is repaired from a quarantined copy. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class QuarantinedCopyTest extends RecoveryTestBase {
  private static final String RECLAIM_FAILPOINT = "storage.beforePropose.RECLAIM";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Order(1)
  void currentCopyThatIsDamagedOnEveryMemberIsRepaired(boolean restartsSource) throws IOException {
    List<TestResource> resources = createResources(source, 2 * MEBIBYTE);
    List<String> movePaths = quarantineOldCopies(resources);
    List<Path> replicas = new ArrayList<>();
    for (TestResource resource : resources) {
      resource.writeData(4096);
      awaitCompleteReplicas(resource, destination);
      for (String nodeId : destination.getMemberIds()) {
        replicas.add(locateReplica(resource, nodeId));
      }
    }
    destination.awaitTruncation();
    destination.forEachMember(cluster::killNode);
    for (int index = 0; index < replicas.size(); index++) {
      resources.get(index / destination.getMemberIds().size()).corruptReplica(replicas.get(index));
    }
    if (restartsSource) {
      source.forEachMember(cluster::killNode);
      source.startMembers();
    }
    destination.startMembers();
    source.clearFailpoint(RECLAIM_FAILPOINT);

    for (String movePath : movePaths) {
      sweepOldCopy(movePath, "COMPLETED");
    }

    for (TestResource resource : resources) {
      resource.assertContent();
      awaitCompleteReplicas(resource, destination);
    }
  }

  @Test
  @Order(2)
  void resourcesOfALostNamespaceAreRecovered() throws IOException {
    List<TestResource> resources = createResources(source, 2 * MEBIBYTE);
    var _ = quarantineOldCopies(resources);
    destination.forEachMember(cluster::killNode);

    JsonNode report = runMover("namespace declare-lost ns-2 --accept-data-loss");

    assertThat(report.findValuesAsText("outcome")).filteredOn("RECOVERED"::equals).hasSize(2);
    ((TestVolume) resources.getLast()).attachAgain(gateway);
    for (TestResource resource : resources) {
      resource.completeWrite();
      resource.assertContent();
    }
  }

  /** Moves {@code resources}, and returns the API paths of the moves. Reclaim fails from now on. */
  private List<String> quarantineOldCopies(List<TestResource> resources) throws IOException {
    source.setFailpoint(RECLAIM_FAILPOINT, Action.THROW);
    List<String> movePaths = new ArrayList<>();
    List<Path> quarantinedReplicas = new ArrayList<>();
    for (TestResource resource : resources) {
      for (String nodeId : source.getMemberIds()) {
        quarantinedReplicas.add(getQuarantinePath(locateReplica(resource, nodeId)));
      }
      movePaths.add(moveResource(resource));
    }
    waitUntil(
        "every old replica is in quarantine",
        () -> {
          gateway.postJson("/sweeps", Map.of());
          return quarantinedReplicas.stream().allMatch(Files::exists);
        });
    return movePaths;
  }
}

package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.injection.LinkCondition;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** One of a drain's two destinations would need minutes for its resource. */
final class DrainRelocationTest extends RecoveryTestBase {
  @Override
  int getNamespaceCount() {
    return 3;
  }

  @Test
  void slowMoveIsRepeatedWithTheOtherDestination() throws IOException {
    List<TestResource> resources = createResources(source, 64 * MEBIBYTE);
    network.setCondition(
        source.getMemberIds(),
        destination.getMemberIds(),
        LinkCondition.createSlow(Duration.ZERO, MEBIBYTE / 32));

    try (var _ = new WriteLoad(resources)) {
      gateway.postJson("/drains", Map.of("namespace", source.name()));
      waitUntil(
          "the drain has ended",
          () -> !gateway.getJson("/drains/ns-1").get("state").asText().equals("RUNNING"));
    }

    assertThat(gateway.getJson("/drains/ns-1").get("state").asText()).isEqualTo("COMPLETED");
    JsonNode moves = gateway.getJson("/moves").get("items");
    assertThat(moves)
        .filteredOn(move -> move.get("state").asText().equals("ABORTED"))
        .singleElement()
        .satisfies(move -> assertThat(move.toString()).contains("several times as fast"));
    TestGroup fastDestination = new TestGroup(cluster, "ns-3");
    for (TestResource resource : resources) {
      resource.assertContent();
      awaitCompleteReplicas(resource, fastDestination);
    }
  }
}

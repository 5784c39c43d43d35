package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.runtime.config.NodeRole;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class BulkCreateOutageTest extends RecoveryTestBase {
  @Test
  void anUnknownOutcomeDiffersFromARefusal() {
    network.partitionNodes(cluster.getNodeIds(NodeRole.GATEWAY), source.getMemberIds());
    Map<String, String> item = Map.of("kind", "repository", "name", "web", "namespace", "ns-1");

    JsonNode items =
        gateway
            .postJson("/resources/bulk-create", Map.of("items", List.of(item, item)))
            .get("items");

    assertThat(items.findValuesAsText("errorCode")).containsExactly("UNAVAILABLE", "REFUSED");
    assertThat(items.get(0).get("error").asText()).contains("may still be created");
  }
}

package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.recovery.TestResource.Kind;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A drain waits for the moves that are bringing resources into its namespace. */
final class InboundMoveDrainTest extends RecoveryTestBase {
  @Test
  void heldMoveIntoTheNamespaceIsNamedAsTheBlocker() throws IOException {
    String movePath = holdMove(createResource(Kind.REPOSITORY, source, 4096));
    runMover("drain start ns-2");

    JsonNode status = gateway.getJson("/drains/ns-2");

    assertThat(status.get("verdict").asText()).as("%s", status).isEqualTo("BLOCKED");
    assertThat(status.findValuesAsText("kind")).containsExactly("MOVE_HELD");
    assertThat(status.get("nextCommand").asText())
        .isEqualTo("mover move release " + gateway.getJson(movePath).get("id").asText());
    gateway.postJson(movePath + "/release", Map.of());
    waitUntil(
        "the drain has completed",
        () -> gateway.getJson("/drains/ns-2").get("state").asText().equals("COMPLETED"));
  }
}

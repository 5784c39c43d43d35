package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.recovery.TestResource.Kind;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** A drain waits for the moves that are bringing resources into its namespace. */
final class InboundMoveDrainTest extends RecoveryTestBase {
  @Test
  void heldMoveIntoTheNamespaceIsNamedAsTheBlocker() throws IOException {
    String movePath = holdMove(createResource(Kind.REPOSITORY, source, 4096));
    runMover("drain start ns-2");

    // A late heartbeat can add a blocker for a moment.
    AtomicReference<JsonNode> latest = new AtomicReference<>();
    waitUntil(
        "the held move is the only blocker",
        () -> {
          latest.set(gateway.getJson("/drains/ns-2"));
          return latest.get().findValuesAsText("kind").equals(List.of("MOVE_HELD"));
        });

    JsonNode status = latest.get();
    assertThat(status.get("verdict").asText()).as("%s", status).isEqualTo("BLOCKED");
    assertThat(status.get("nextCommand").asText())
        .isEqualTo("mover move release " + gateway.getJson(movePath).get("id").asText());
    gateway.postJson(movePath + "/release", Map.of());
    waitUntil(
        "the drain has completed",
        () -> gateway.getJson("/drains/ns-2").get("state").asText().equals("COMPLETED"));
  }
}

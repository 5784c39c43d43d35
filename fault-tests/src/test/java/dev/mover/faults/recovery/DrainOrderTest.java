package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.fixture.BackgroundClient;
import dev.mover.faults.recovery.TestResource.Kind;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A drain learns from the source which resources are busy. */
final class DrainOrderTest extends RecoveryTestBase {
  private static final int IDLE_COUNT = 20;

  @Test
  void busyResourceMovesBeforeIdleOnes() throws IOException {
    for (int index = 0; index < IDLE_COUNT; index++) {
      gateway.postJson("/repositories", Map.of("name", "idle/" + index, "namespace", "ns-1"));
    }
    TestResource busy = createResource(Kind.REPOSITORY, source, 4096);

    try (BackgroundClient writer = new BackgroundClient(_ -> busy.completeWrite())) {
      for (int index = 0; index < 10; index++) {
        writer.awaitProgress();
      }
      runMover("drain start ns-1 --concurrency 1 --wait");
    }

    JsonNode moves = gateway.getJson("/moves").get("items");
    assertThat(moves).hasSize(IDLE_COUNT + 1);
    assertThat(moves.get(0).get("name").asText()).isEqualTo(busy.getName());
    busy.assertContent();
  }
}

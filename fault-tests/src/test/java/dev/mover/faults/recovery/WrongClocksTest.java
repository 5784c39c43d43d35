package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.recovery.TestResource.Kind;
import dev.mover.runtime.config.Settings;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A namespace and the coordinator restart with wall clocks that are ahead by the same amount. */
final class WrongClocksTest extends RecoveryTestBase {
  @Override
  Settings createSettings() {
    return super.createSettings().with("sweep.oldCopyRetention", "1h");
  }

  @Test
  void sweepKeepsADeletedRepositoryAndAnOldCopy() throws IOException {
    TestResource deleted = createResource(Kind.REPOSITORY, source, 100);
    Map<String, String> fields = Map.of("name", deleted.getName());
    gateway.postJson("/repositories/delete", fields);
    String movePath = moveResource(createResource(Kind.REPOSITORY, source, 100));
    waitUntil(
        "the old copy is retired",
        () -> gateway.postJson("/sweeps", Map.of()).toString().contains("RETIRED"));

    source.forEachMember(this::stopAndAdvanceClock);
    stopAndAdvanceClock(COORDINATOR_ID);
    source.startMembers();
    cluster.startNode(COORDINATOR_ID);

    waitUntil(
        "the leader has refused both deletions",
        () -> {
          JsonNode sweep = gateway.postJson("/sweeps", Map.of());
          assertThat(sweep.get("reclaimed")).as("%s", sweep).isEmpty();
          return sweep.get("kept").findValuesAsText("reason").stream()
                  .filter(reason -> reason.contains("counts only the running time"))
                  .count()
              == 2;
        });
    assertMoveState(movePath, "SWITCHED");
    gateway.postJson("/repositories/restore", fields);
    deleted.assertContent();
  }

  private void stopAndAdvanceClock(String nodeId) throws IOException {
    cluster.killNode(nodeId);
    cluster.getClock(nodeId).enableSteps();
    cluster.getClock(nodeId).setWallClockOffset(Duration.ofDays(30));
  }
}

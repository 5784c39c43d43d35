package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The path of {@link DrainStatusTest}, with the drain's own reclaim instead of sweeps. */
final class DrainRemovedMemberTest extends RecoveryTestBase {
  @Test
  void drainReclaimsAfterTheRemovalOfADeadMemberButKeepsAnEditedCopy() throws IOException {
    List<TestResource> resources = createResources(source, 4096);
    TestResource edited = resources.getFirst();
    awaitCompleteReplicas(edited, source);
    String deadId = source.awaitFollower();
    Path editedReplica = locateReplica(edited, source.awaitLeader());
    cluster.killNode(deadId);

    runMover("drain start ns-1 --wait");

    waitUntil(
        "the dead member blocks the drain",
        () -> readStatus().findValuesAsText("kind").equals(List.of("MEMBER_DOWN")));
    JsonNode status = readStatus();
    assertThat(status.get("verdict").asText()).isEqualTo("BLOCKED");
    assertThat(status.get("oldCopyCount").asInt()).isEqualTo(resources.size());
    assertThat(status.at("/blockers/0/reason").asText()).contains("`mover node remove " + deadId);
    edited.addForeignWrite(editedReplica);

    runMover("node remove " + deadId);

    waitUntil("no old copy remains", () -> readStatus().get("oldCopyCount").asInt() == 0);
    assertThat(readStatus().get("divergedCount").asInt()).isOne();
    assertThat(readStatus().get("safeToSwitchOff").asBoolean()).isFalse();
    assertThat(edited.hasForeignWrite(editedReplica)).isTrue();
    assertThat(gateway.getJson("/sweeps").get("items")).isEmpty();
    for (TestResource resource : resources) {
      resource.assertContent();
    }
  }

  private JsonNode readStatus() {
    return gateway.getJson("/drains/ns-1");
  }
}

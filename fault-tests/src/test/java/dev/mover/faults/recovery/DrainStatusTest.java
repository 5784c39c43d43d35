package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.faults.injection.NodeFailpoints;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The commands that a drain's status names take an operator to an empty namespace. */
final class DrainStatusTest extends RecoveryTestBase {
  private static final String RECLAIM_FAILPOINT = "coordinator.reclaimDrainedCopy";

  @Test
  void theNamedCommandsEmptyANamespaceWithADeadMember() throws IOException {
    List<TestResource> resources = createResources(source, 4096);
    TestResource diverged = resources.getFirst();
    String deadId = source.awaitFollower();
    String survivorId = source.awaitLeader();
    Path divergedReplica = locateReplica(diverged, survivorId);
    cluster.killNode(deadId);
    cluster.killNode("coordinator-1");

    runMover("drain start ns-1");
    assertThat(assertStatus("BLOCKED", "NO_COORDINATOR").get("blockers").toString())
        .contains("`mover cluster start-node coordinator-1`");
    runMover("cluster start-node coordinator-1");
    assertThat(runMover("drain show ns-1 --wait").get("state").asText()).isEqualTo("COMPLETED");

    // The drain would reclaim the old copies before the status RECLAIMING is read. Only the fixture
    // starts a node with failpoints.
    cluster.killNode(COORDINATOR_ID);
    cluster.getFailpoints(COORDINATOR_ID).setAction(RECLAIM_FAILPOINT, NodeFailpoints.Action.THROW);
    cluster.startNode(COORDINATOR_ID);

    JsonNode status = assertStatus("BLOCKED", "MEMBER_DOWN");
    assertThat(status.get("oldCopyCount").asInt()).isEqualTo(2);
    String reason = status.at("/blockers/0/reason").asText();
    for (String command : List.of("audit", "sweep run")) {
      JsonNode sweep = runMover(command);
      assertThat(sweep.get("reclaimed")).as(command).isEmpty();
      assertThat(sweep.get("kept").findValuesAsText("reason"))
          .hasSize(2)
          .allMatch(text -> text.startsWith(reason));
    }
    assertRefused("drain finish ns-1 --timeout 2s", "do not switch off: ns-1 holds 2 old copies");
    assertThat(status.get("nextCommand").asText())
        .isEqualTo("mover node run --config NODE_CONFIG_FILE");
    assertThat(reason).contains("If it is gone for good, run `mover node remove " + deadId + "`");
    String changedPath =
        "/drains/ns-1/changed?changeToken="
            + gateway.getJson("/drains/ns-1").get("changeToken").asText();
    assertThat(gateway.getJson(changedPath).get("changed").asBoolean()).isFalse();
    runMover("node remove " + deadId);
    assertThat(gateway.getJson(changedPath).get("changed").asBoolean()).isTrue();

    assertStatus("RECLAIMING", "SWEEP_PENDING");
    diverged.addForeignWrite(divergedReplica);
    assertRefused("drain finish ns-1", "do not switch off: ns-1 holds 1 diverged copy");
    JsonNode diff = runNextCommand(assertStatus("BLOCKED", "DIVERGED"));
    runMover(
        "move resolve %s --discard --fingerprint %s"
            .formatted(diff.get("moveId").asText(), diff.get("fingerprint").asText()));

    assertThat(tryMover("drain", "finish", "ns-1").assertSuccess())
        .contains("empty, safe to switch off");
    Path unrecorded = Files.createFile(getDataDirectory(survivorId).resolve("copies/unrecorded"));
    assertThat(assertStatus("BLOCKED", "UNEXPLAINED_DATA").toString())
        .contains(unrecorded.toString());
    Files.delete(unrecorded);
    runNextCommand(assertStatus("EMPTY"));
    assertThat(assertStatus("EMPTY").get("nextCommand").isNull()).isTrue();
    for (TestResource resource : resources) {
      resource.assertContent();
    }
  }

  @CanIgnoreReturnValue
  private JsonNode assertStatus(String expectedVerdict, String... expectedKinds) {
    JsonNode status = gateway.getJson("/drains/ns-1");
    assertThat(status.get("verdict").asText()).as("%s", status).isEqualTo(expectedVerdict);
    assertThat(status.findValuesAsText("kind")).as("%s", status).containsExactly(expectedKinds);
    assertThat(status.get("safeToSwitchOff").asBoolean())
        .isEqualTo(expectedVerdict.equals("EMPTY"));
    return status;
  }

  @CanIgnoreReturnValue
  private JsonNode runNextCommand(JsonNode status) {
    return runMover(status.get("nextCommand").asText().replaceFirst("^mover ", ""));
  }
}

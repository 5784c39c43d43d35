package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.recovery.TestResource.Kind;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A new member receives no old copy, so a replacement takes a modification out of the group. */
final class RemovedDivergenceTest extends RecoveryTestBase {
  @ParameterizedTest
  @EnumSource
  void saveIsRefusedAfterTheModifiedMemberIsReplaced(Kind kind) throws IOException {
    TestResource resource = createResource(kind, source, 4096);
    awaitCompleteReplicas(resource, source);
    String nodeId = source.awaitFollower();
    Path replica = locateReplica(resource, nodeId);
    String movePath = moveResource(resource);
    resource.addForeignWrite(replica);
    sweepOldCopy(movePath, "DIVERGED");

    tryMover("node", "replace", nodeId).assertSuccess();

    JsonNode diff = gateway.getJson(movePath + "/diff");
    String fingerprint = diff.get("fingerprint").asText();
    HttpResponse<String> refusal =
        gateway.tryPostJson(
            movePath + "/resolve", Map.of("action", "save", "fingerprint", fingerprint));
    assertThat(refusal.statusCode()).as(refusal.body()).isEqualTo(409);
    assertThat(refusal.body()).contains(nodeId, replica.getFileName().toString());
    assertThat(diff.get("problems").findValuesAsText("node")).contains(nodeId);
    assertMoveState(movePath, "DIVERGED");
    assertThat(resource.hasForeignWrite(replica)).isTrue();
    gateway.postJson(
        movePath + "/resolve", Map.of("action", "discard", "fingerprint", fingerprint));
    assertMoveState(movePath, "COMPLETED");
  }
}

package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.recovery.TestResource.Kind;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Faults that follow the first check of a deletion. */
final class LateDamageTest extends RecoveryTestBase {
  private static final String INSPECTION_FAILPOINT = "storage.verifyReplica";

  @ParameterizedTest
  @EnumSource
  void damageToTheCurrentCopyWhileTheOldOneIsReadKeepsTheOldOne(Kind kind) throws IOException {
    TestResource resource = createResource(kind, source, 2 * MEBIBYTE);
    String movePath = moveResource(resource);
    awaitCompleteReplicas(resource, destination);
    String nodeId = destination.awaitFollower();
    Path replica = locateReplica(resource, nodeId);
    source.setFailpoint(INSPECTION_FAILPOINT, Action.BLOCK);
    CompletableFuture<JsonNode> sweep =
        CompletableFuture.supplyAsync(
            () -> gateway.postJson("/sweeps", Map.of()), Thread::startVirtualThread);
    awaitFailpoint(source.awaitLeader(), INSPECTION_FAILPOINT);

    source.setFailpoint("storage.serveSnapshot", Action.THROW);
    destination.setFailpoint("storage.serveSnapshot", Action.THROW);
    resource.corruptReplica(replica);
    source.clearFailpoint(INSPECTION_FAILPOINT);

    assertThat(sweep.join().get("kept").toString()).contains("not intact", nodeId);
    assertMoveState(movePath, "SWITCHED");
    destination.clearFailpoint("storage.serveSnapshot");
    sweepOldCopy(movePath, "COMPLETED");
    resource.assertContent();
  }

  @Test
  void diffFailsIfTheSourceStopsDuringItsInspection() throws IOException {
    TestResource volume = createResource(Kind.VOLUME, source, 4096);
    Path replica = locateReplica(volume, source.awaitFollower());
    String movePath = moveResource(volume);
    volume.addForeignWrite(replica);
    sweepOldCopy(movePath, "DIVERGED");
    source.setFailpoint(INSPECTION_FAILPOINT, Action.BLOCK);
    CompletableFuture<HttpResponse<String>> diff =
        CompletableFuture.supplyAsync(
            () -> gateway.sendRequest("GET", "/api/v1" + movePath + "/diff", ""),
            Thread::startVirtualThread);
    awaitFailpoint(source.awaitLeader(), INSPECTION_FAILPOINT);

    source.forEachMember(cluster::killNode);

    assertThat(diff)
        .succeedsWithin(Duration.ofMinutes(1))
        .extracting(HttpResponse::statusCode)
        .isEqualTo(503);
  }
}

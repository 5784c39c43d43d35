package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.recovery.TestResource.Kind;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class SharedReadBackTest extends RecoveryTestBase {
  private static final String READ_FAILPOINT = "storage.verifyReplica";
  private static final String JOIN_FAILPOINT = "storage.awaitSharedCall";

  @Test
  void newLeaderOfTheSourceJoinsTheRunningReadBack() throws IOException {
    TestResource volume = createResource(Kind.VOLUME, source, 8 * MEBIBYTE);
    String movePath = moveResource(volume);
    awaitCompleteReplicas(volume, destination);
    destination.setFailpoint(READ_FAILPOINT, Action.BLOCK);
    CompletableFuture<JsonNode> sweep =
        CompletableFuture.supplyAsync(
            () -> gateway.postJson("/sweeps", Map.of()), Thread::startVirtualThread);
    destination.forEachMember(id -> awaitFailpoint(id, READ_FAILPOINT));
    destination.forEachMember(id -> cluster.getFailpoints(id).resetReached(READ_FAILPOINT));
    destination.setFailpoint(JOIN_FAILPOINT, Action.PASS);

    cluster.handOverLeadership(source.awaitLeader(), source.awaitFollower());
    awaitFailpoint(destination.awaitLeader(), JOIN_FAILPOINT);
    destination.setFailpoint(READ_FAILPOINT, Action.PASS);

    assertThat(sweep.join().get("kept")).isEmpty();
    assertMoveState(movePath, "COMPLETED");
    assertThat(destination.getMemberIds())
        .noneMatch(id -> cluster.getFailpoints(id).isReached(READ_FAILPOINT));
    volume.assertContent();
  }
}

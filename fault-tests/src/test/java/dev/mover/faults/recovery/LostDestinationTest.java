package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.runtime.config.Settings;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A rebuilt source waits for a destination that never returns. The test leaves ns-2 fenced. */
final class LostDestinationTest extends RecoveryTestBase {
  @Override
  Settings createSettings() {
    return super.createSettings().with("gateway.holdTimeout", "10s");
  }

  @Test
  void declaringTheDestinationLostEndsTheHold() throws IOException {
    TestResource moved = createResource(TestResource.Kind.REPOSITORY, source, 4096);
    String movePath = holdMove(moved);
    String survivorId = stopCurrentFollower(source);
    activateWithoutCommit(movePath);
    destination.forEachMember(cluster::killNode);
    rebuildGroup(source, survivorId);
    awaitLogMessage(survivorId, moved.getName() + " serves no client until");
    cluster.startNode(COORDINATOR_ID);
    assertThat(moved.tryWrite()).as("a write to the source is acknowledged").isFalse();

    runMover("namespace declare-lost ns-2 --accept-data-loss");

    moved.completeWrite();
    moved.assertContent();
    waitUntil(
        "the move is aborted",
        () -> gateway.getJson(movePath).get("state").asText().equals("ABORTED"));
  }
}

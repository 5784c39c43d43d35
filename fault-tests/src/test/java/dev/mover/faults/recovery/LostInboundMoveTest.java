package dev.mover.faults.recovery;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A namespace is rebuilt from a member that lacks a move to it, and the later move from it. */
final class LostInboundMoveTest extends RecoveryTestBase {
  /** Unlike an AssertionError, no set-up step throws it. */
  static final class UnfinishedMoveException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  @Test
  @ExpectedToFail(
      value = "lost-inbound-move-stays-switched",
      withExceptions = UnfinishedMoveException.class)
  void outboundMoveCompletes() throws IOException {
    TestResource resource = createResource(TestResource.Kind.REPOSITORY, destination, 4096);
    String survivorId = stopCurrentFollower(source);
    String inboundPath = startMove(resource, source);
    awaitMove(inboundPath, "SWITCHED");
    String outboundPath = moveResource(resource);
    rebuildGroup(source, survivorId);

    // The sweep that deletes the first copy has passed the checks that the second needs.
    sweepOldCopy(inboundPath, "COMPLETED");
    gateway.postJson("/sweeps", Map.of());

    resource.assertContent();
    if (gateway.getJson(outboundPath).get("state").asText().equals("SWITCHED")) {
      throw new UnfinishedMoveException();
    }
    assertMoveState(outboundPath, "COMPLETED");
  }
}

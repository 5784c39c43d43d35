package dev.mover.faults.recovery;

import org.junit.jupiter.params.ParameterizedTest;
import java.util.regex.Pattern;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.io.IOException;
import org.junit.jupiter.params.provider.EnumSource;
import java.util.List;
import dev.mover.faults.injection.NodeFailpoints;

import dev.mover.faults.recovery.TestResource.Kind;

/** A gateway logs where the time of a slow request went. */
final class SlowRequestTest extends RecoveryTestBase {
  private static final String GATEWAY_ID = "gateway-1";

  @ParameterizedTest
  @EnumSource(Kind.class)
  void writeThatWaitsForACutoverIsLoggedAsHeld(Kind kind) throws IOException {
    TestResource resource = createResource(kind, source, 4096);
    String id = gateway.getJson(kind.apiPath + "/show?name=" + resource.getName()).get("id").asText();
    String failpoint = "coordinator.before.Seal";
    cluster.getFailpoints(COORDINATOR_ID).setAction(failpoint, NodeFailpoints.Action.BLOCK);

    try (WriteLoad load = new WriteLoad(List.of(resource))) {
      String movePath = startMove(resource, destination);
      awaitFailpoint(COORDINATOR_ID, failpoint);
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(3));
      cluster.getFailpoints(COORDINATOR_ID).clearAction(failpoint);
      awaitMove(movePath, "SWITCHED");
      load.completeWrites();
    }

    Pattern line =
        Pattern.compile(
            "Slow request: request_id=\\w+ %s.* total_ms=\\d{4,} .* hold_ms=\\d{4,} .*resource_id=%s namespace=ns-"
                .formatted(kind == Kind.VOLUME ? "operation=write" : "method=POST path=/test/", id));
    waitUntil("the write is logged", () -> line.matcher(readLog(GATEWAY_ID)).find());
  }
}

package dev.mover.faults.recovery;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.faults.recovery.TestResource.Kind;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A gateway logs where the time of a slow request went. */
final class SlowRequestTest extends RecoveryTestBase {
  private static final String GATEWAY_ID = "gateway-1";

  @ParameterizedTest
  @EnumSource(Kind.class)
  void requestThatWaitsForALeaderIsLoggedAsHeld(Kind kind) throws IOException {
    TestResource resource = createResource(kind, source, 4096);
    String id =
        gateway.getJson(kind.apiPath + "/show?name=" + resource.getName()).get("id").asText();

    try (WriteLoad load = new WriteLoad(List.of(resource))) {
      load.completeWrites();
      source.forEachMember(cluster::killNode);
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(3));
      source.startMembers();
      load.completeWrites();
    }

    Pattern line =
        Pattern.compile(
            "Slow request: request_id=\\w+ %s.* total_ms=\\d{4,} .* hold_ms=\\d{4,} .*resource_id=%s namespace=ns-1"
                .formatted(kind == Kind.VOLUME ? "operation=" : "method=\\w+ path=/test/", id));
    waitUntil("the request is logged", () -> line.matcher(readLog(GATEWAY_ID)).find());
  }
}

package dev.mover.gateway.smarthttp;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.gateway.http.HttpError;
import dev.mover.gateway.smarthttp.RequestLimiter.Priority;
import dev.mover.protocol.ResourceRoute;
import dev.mover.protocol.Route;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RequestLimiterTest {
  private final RequestLimiter limiter = new RequestLimiter(32);

  @Test
  void refusesNewFetchesThenNewPushesThenStartedOperations() {
    assertThat(countAdmitted("a", "ns-1", Priority.NEW_FETCH)).isEqualTo(6);
    assertThat(countAdmitted("a", "ns-1", Priority.NEW_PUSH)).isEqualTo(1);
    assertThat(countAdmitted("a", "ns-1", Priority.STARTED_OPERATION)).isEqualTo(1);
  }

  @Test
  void oneNamespaceGetsHalfOfWhatTheOthersLeave() {
    assertThat(
            Stream.of("a", "b", "c")
                .map(id -> countAdmitted(id, "ns-1", Priority.STARTED_OPERATION)))
        .containsExactly(8, 8, 0);
    assertThat(
            Stream.of("d", "e", "f", "g", "h", "i")
                .map(id -> countAdmitted(id, "ns-" + id, Priority.STARTED_OPERATION)))
        .containsExactly(8, 4, 2, 1, 1, 0);
  }

  @Test
  void oneTokenLeavesPermitsToTheOthers() {
    for (String id : List.of("a", "b", "c", "d", "e", "f", "g", "h")) {
      var _ = countAdmitted(id, "ns-" + id, "greedy", Priority.STARTED_OPERATION);
    }

    assertThat(countAdmitted("z", "ns-z", Priority.STARTED_OPERATION)).isPositive();
  }

  private int countAdmitted(String resourceId, String namespace, Priority priority) {
    return countAdmitted(resourceId, namespace, "token-" + resourceId, priority);
  }

  private int countAdmitted(
      String resourceId, String namespace, String tokenId, Priority priority) {
    ResourceRoute repository =
        ResourceRoute.newBuilder()
            .setId(resourceId)
            .setRoute(Route.newBuilder().setNamespace(namespace))
            .build();
    for (int admittedCount = 0; ; admittedCount++) {
      try {
        limiter.acquirePermit(repository, tokenId, priority);
      } catch (HttpError e) {
        assertThat(e.getCode()).isEqualTo(HttpError.Code.UNAVAILABLE);
        return admittedCount;
      }
    }
  }
}

package dev.mover.gateway.smarthttp;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.gateway.http.HttpError;
import dev.mover.protocol.ResourceRoute;
import dev.mover.protocol.Route;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RequestLimiterTest {
  private final RequestLimiter limiter = new RequestLimiter(32);

  @Test
  void advertisementsAreRefusedBeforeThePushesThatFollowThem() {
    assertThat(countAdmitted("a", "ns-1", GitPath.Endpoint.ADVERTISEMENT)).isEqualTo(6);
    assertThat(countAdmitted("a", "ns-1", GitPath.Endpoint.RECEIVE_PACK)).isEqualTo(2);
  }

  @Test
  void oneNamespaceGetsHalfOfTheLimit() {
    assertThat(
            Stream.of("a", "b", "c")
                .map(id -> countAdmitted(id, "ns-1", GitPath.Endpoint.RECEIVE_PACK)))
        .containsExactly(8, 8, 0);
    assertThat(
            Stream.of("d", "e", "f")
                .map(id -> countAdmitted(id, "ns-" + id, GitPath.Endpoint.RECEIVE_PACK)))
        .containsExactly(8, 8, 0);
  }

  private int countAdmitted(String resourceId, String namespace, GitPath.Endpoint endpoint) {
    ResourceRoute repository =
        ResourceRoute.newBuilder()
            .setId(resourceId)
            .setRoute(Route.newBuilder().setNamespace(namespace))
            .build();
    for (int admittedCount = 0; ; admittedCount++) {
      try {
        limiter.acquirePermit(repository, endpoint);
      } catch (HttpError e) {
        assertThat(e.getCode()).isEqualTo(HttpError.Code.UNAVAILABLE);
        return admittedCount;
      }
    }
  }
}

package dev.mover.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import dev.mover.gateway.api.ApiService;
import dev.mover.gateway.api.request.ApiRequest;
import dev.mover.gateway.api.request.ApiRoute;
import dev.mover.gateway.auth.Authenticator;
import dev.mover.gateway.auth.Claims;
import dev.mover.gateway.auth.Scope;
import dev.mover.gateway.auth.Tokens;
import dev.mover.gateway.http.HttpListener;
import dev.mover.runtime.RandomIds;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.runtime.memory.MemoryReservation;
import java.io.IOException;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a client of the API can hold, and for how long. */
final class ApiServiceTest {
  private final Closer closer = Closer.create();
  private final MemoryBudget budget = new MemoryBudget(256 << 20);
  private final AtomicInteger executionCount = new AtomicInteger();
  private final Claims admin = createClaims(Scope.ADMIN, Claims.ALL_RESOURCES);
  private FakeCluster cluster;
  private Tokens tokens;
  private int port;

  @BeforeEach
  void startGateway() throws IOException {
    cluster = new FakeCluster();
    tokens = new Tokens(cluster.secret);
    ApiService service =
        new ApiService(
            new Authenticator(tokens, cluster, InstantSource.system()),
            List.of(
                ApiRoute.forPost("/action", this::executeAction, "items")
                    .withResourceScope(Scope.READ),
                ApiRoute.forPost("/tokens/revoke", this::executeAction),
                new ApiRoute(
                    "POST", "/page", List.of(), Scope.READ, false, _ -> "x".repeat(1 << 20)),
                new ApiRoute(
                    "POST",
                    "/poll",
                    List.of(),
                    Scope.READ,
                    false,
                    request -> cluster.revokedTokenIds.add(request.claims().tokenId()))),
            budget);
    HostAndPort address = HostAndPort.fromParts("127.0.0.1", 0);
    port = closer.register(HttpListener.start(address, null, List.of(service), budget)).getPort();
  }

  @AfterEach
  void stopGateway() throws IOException {
    closer.close();
    cluster.close();
  }

  @Test
  void refusesABodyThatEndsAfterTheRevocation() throws IOException {
    RawRequest request = openRequest("/action", admin, 2);
    cluster.revokedTokenIds.add(admin.tokenId());
    request.sendBytes("{}".getBytes(UTF_8));

    assertThat(request.awaitStatus()).isEqualTo(401);
    assertThat(executionCount).hasValue(0);
  }

  @Test
  void withholdsTheResultOfAQueryThatOutlastsItsToken() throws IOException {
    assertThat(sendRequest("/poll", admin, "{}")).isEqualTo(401);
  }

  @Test
  void stalledBodiesLeavePermitsToOtherTokens() throws IOException {
    stallRequests(createClaims(Scope.READ, FakeCluster.RESOURCE_ID));
    assertThat(sendRequest("/action", createClaims(Scope.READ, FakeCluster.RESOURCE_ID), "{}"))
        .isEqualTo(200);

    for (int index = 0; index < 12; index++) {
      stallRequests(createClaims(Scope.READ, RandomIds.generateId()));
    }
    assertThat(sendRequest("/action", admin, "{}")).isEqualTo(200);

    for (int index = 0; index < 12; index++) {
      stallRequests(createClaims(Scope.ADMIN, Claims.ALL_RESOURCES));
    }
    assertThat(sendRequest("/action", admin, "{}")).isEqualTo(503);
    assertThat(sendRequest("/tokens/revoke", admin, "{}")).isEqualTo(200);
  }

  @Test
  void chargesTheTreeOfABodyBeforeItIsBuilt() throws IOException {
    String bulkItem =
        "{\"name\":\"%s\",\"namespace\":\"ns-1\",\"sizeBytes\":1}".formatted("n".repeat(255));
    assertThat(sendRequest("/action", admin, createBody(bulkItem, 10_000))).isEqualTo(200);

    assertThat(sendRequest("/action", admin, createBody("{\"\":{}}", 500_000))).isEqualTo(413);
    try (MemoryReservation _ = exhaustPool(MemoryPool.HTTP_BODIES)) {
      assertThat(sendRequest("/action", admin, createBody("{}", 2_000))).isEqualTo(503);
    }
    assertThat(executionCount).hasValue(1);
  }

  @Test
  void chargesALargeResponse() throws IOException {
    try (MemoryReservation _ = exhaustPool(MemoryPool.RESPONSES)) {
      assertThat(sendRequest("/page", admin, "{}")).isEqualTo(503);
    }
    assertThat(sendRequest("/page", admin, "{}")).isEqualTo(200);
  }

  private MemoryReservation exhaustPool(MemoryPool pool) throws IOException {
    var account = budget.getAccount(pool, "another-owner");
    return account.reserveAsync(account.getMaxReservationBytes()).join();
  }

  private Object executeAction(ApiRequest request) {
    return Map.of("tokenId", request.claims().tokenId(), "count", executionCount.incrementAndGet());
  }

  /** Opens requests until one is refused. */
  private void stallRequests(Claims claims) throws IOException {
    RawRequest request;
    do {
      request = openRequest("/action", claims, 2);
    } while (request.isAdmitted());
    assertThat(request.awaitStatus()).isEqualTo(503);
  }

  private int sendRequest(String path, Claims claims, String body) throws IOException {
    try (RawRequest request = openRequest(path, claims, body.length())) {
      if (request.isAdmitted()) {
        request.sendBytes(body.getBytes(UTF_8));
      }
      return request.awaitStatus();
    }
  }

  private RawRequest openRequest(String path, Claims claims, int contentLength) throws IOException {
    return closer.register(
        new RawRequest(
            port, "/api/v1" + path, tokens.encodeToken(claims), "application/json", contentLength));
  }

  private static String createBody(String item, int itemCount) {
    return "{\"items\":[" + (item + ",").repeat(itemCount - 1) + item + "]}";
  }

  private static Claims createClaims(Scope scope, String resourceId) {
    return Claims.create(scope, resourceId, Claims.NO_EXPIRY);
  }
}

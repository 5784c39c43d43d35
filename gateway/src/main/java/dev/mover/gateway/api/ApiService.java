package dev.mover.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import dev.mover.gateway.api.client.DirectoryCalls;
import dev.mover.gateway.api.cluster.DirectoryRoutes;
import dev.mover.gateway.api.request.ApiRequest;
import dev.mover.gateway.api.request.ApiRoute;
import dev.mover.gateway.api.request.Page;
import dev.mover.gateway.api.request.Parameters;
import dev.mover.gateway.api.request.TextResponse;
import dev.mover.gateway.auth.Authenticator;
import dev.mover.gateway.auth.Authorizer;
import dev.mover.gateway.auth.Claims;
import dev.mover.gateway.auth.Scope;
import dev.mover.gateway.auth.SharedLimit;
import dev.mover.gateway.http.Exchange;
import dev.mover.gateway.http.HttpError;
import dev.mover.gateway.http.HttpService;
import dev.mover.gateway.http.JsonBody;
import dev.mover.runtime.memory.MemoryAccount;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.runtime.memory.MemoryReservation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.eclipse.jetty.http.HttpHeader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Authenticates, parses and dispatches requests to the JSON API. It answers unknown paths too. */
public final class ApiService implements HttpService {
  private static final Logger LOGGER = LoggerFactory.getLogger(ApiService.class);
  private static final String PREFIX = "/api/v1";
  private static final int UNRESERVED_RESPONSE_BYTES = 8 << 10;
  private static final String UNPRIVILEGED_OWNER = "unprivileged-tokens";
  private static final int MAX_CONCURRENT_REQUESTS = 1024;
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  record RouteView(
      String method, String path, List<String> fields, String scope, boolean perResource) {}

  record ErrorView(HttpError.Code code, String message) {}

  private final Authenticator authenticator;
  private final List<ApiRoute> routes;
  private final MemoryBudget budget;
  private final SharedLimit permits = new SharedLimit(MAX_CONCURRENT_REQUESTS);

  public ApiService(Authenticator authenticator, List<ApiRoute> routes, MemoryBudget budget) {
    this.budget = budget;
    this.authenticator = authenticator;
    this.routes =
        Stream.concat(
                routes.stream(), Stream.of(ApiRoute.forGet("/routes", request -> listRoutes())))
            .toList();
  }

  @Override
  public boolean matchesRequest(Exchange exchange) {
    return true;
  }

  @Override
  public String getAuthenticationScheme() {
    return "Bearer";
  }

  @Override
  public void serveRequest(Exchange exchange) throws IOException {
    String path = exchange.getPath();
    if (!path.startsWith(PREFIX + "/")) {
      throw HttpError.notFound("no route for " + path + "; the API is under " + PREFIX);
    }
    String authorization = exchange.getHeader(HttpHeader.AUTHORIZATION);
    Claims claims =
        path.equals(PREFIX + DirectoryRoutes.REBUILD_PATH)
            ? authenticator.authenticateRebuild(authorization)
            : authenticator.authenticateBearer(authorization);
    List<String> segments = Splitter.on('/').splitToList(path.substring(PREFIX.length()));
    ApiRoute route = findRoute(exchange, segments);
    Authorizer.checkScope(claims, route.scope());
    if (!route.isPerResource() && !claims.coversAllResources()) {
      throw new HttpError(
          HttpError.Code.PERMISSION_DENIED, "the operation needs a token for all resources ('*')");
    }
    exchange.setTokenCheck(() -> authenticator.checkValid(claims));
    // A revocation needs no share or permit, since it may be the only way to free one.
    boolean isRevocation =
        route.path().equals(TokenRoutes.REVOCATION_PATH)
            || route.path().equals(SshKeyRoutes.REMOVAL_PATH);
    if (!isRevocation) {
      exchange.admitConnection(claims.tokenId());
    }
    MemoryAccount account = new MemoryAccount(budget, MemoryPool.HTTP_BODIES, getOwnerPath(claims));
    try (SharedLimit.Usage permit = permits.createUsage(account.ownerPath());
        JsonBody body = new JsonBody(account)) {
      if (!isRevocation && !permit.tryAdd(1)) {
        throw HttpError.unavailable(
            "too many API requests are in progress (the limit is %d, of which each token has a share), please retry"
                .formatted(MAX_CONCURRENT_REQUESTS));
      }
      ApiRequest request =
          new ApiRequest(
              claims,
              route.matchPath(segments).orElseThrow(),
              parseParameters(exchange, route, body),
              exchange.getServerName(),
              account.withPool(MemoryPool.RESPONSES));
      if (route.method().equals("POST")) {
        LOGGER.info("{} token_id={} started", exchange.describeForLog(), claims.tokenId());
      }
      sendResponse(
          exchange,
          route,
          request,
          encodeResult(exchange, DirectoryCalls.runHandler(route.handler(), request)));
    }
  }

  /** Other tokens, however many, leave a share of the permits and the memory to administrators. */
  private static ImmutableList<String> getOwnerPath(Claims claims) {
    if (!claims.coversAllResources()) {
      return ImmutableList.of(UNPRIVILEGED_OWNER, claims.resourceId(), claims.tokenId());
    }
    return claims.scope() == Scope.ADMIN
        ? ImmutableList.of(claims.tokenId())
        : ImmutableList.of(UNPRIVILEGED_OWNER, claims.tokenId());
  }

  /** An action that has taken effect is never refused here; its body's reservation covers it. */
  private void sendResponse(Exchange exchange, ApiRoute route, ApiRequest request, byte[] content)
      throws IOException {
    if (!route.isQuery()) {
      exchange.finishResponse(content);
      return;
    }
    // A long poll may return what happened after a revocation.
    authenticator.checkValid(request.claims());
    long sizeBytes = content.length > UNRESERVED_RESPONSE_BYTES ? content.length : 0;
    try (MemoryReservation memory = request.responseMemory().tryReserve(sizeBytes)) {
      if (memory == null) {
        throw HttpError.unavailable(
            "responses in progress fill the gateway's memory, please retry");
      }
      exchange.finishResponse(content);
    }
  }

  @Override
  public void sendError(Exchange exchange, HttpError error) throws IOException {
    exchange.finishResponse(
        encodeResult(
            exchange, Map.of("error", new ErrorView(error.getCode(), error.getMessage()))));
  }

  private Page<RouteView> listRoutes() {
    return Page.ofAll(
        routes.stream()
            .map(
                route ->
                    new RouteView(
                        route.method(),
                        route.path(),
                        route.fieldNames(),
                        route.scope().toString(),
                        route.isPerResource())));
  }

  private ApiRoute findRoute(Exchange exchange, List<String> segments) throws HttpError {
    List<String> allowedMethods = new ArrayList<>();
    for (ApiRoute route : routes) {
      if (route.matchPath(segments).isPresent()) {
        if (route.method().equals(exchange.getMethod())) {
          return route;
        }
        allowedMethods.add(route.method());
      }
    }
    if (allowedMethods.isEmpty()) {
      throw HttpError.notFound("no route for " + exchange.getPath());
    }
    exchange.setHeader("Allow", String.join(", ", allowedMethods));
    throw new HttpError(
        HttpError.Code.METHOD_NOT_ALLOWED, exchange.getPath() + " accepts " + allowedMethods);
  }

  private static Parameters parseParameters(Exchange exchange, ApiRoute route, JsonBody body)
      throws IOException {
    Map<String, String> query = exchange.parseQuery();
    if (route.method().equals("GET")) {
      return new Parameters(JSON.valueToTree(query), /* isQuery= */ true, route.fieldNames());
    }
    if (!query.isEmpty()) {
      throw HttpError.invalidArgument(
          "a POST takes its fields in the body, not the query: " + query.keySet());
    }
    return new Parameters(body.readTree(exchange, JSON), /* isQuery= */ false, route.fieldNames());
  }

  /** Sets the content type, and returns the response body. */
  private static byte[] encodeResult(Exchange exchange, Object result) throws IOException {
    if (result instanceof TextResponse(String contentType, String text)) {
      exchange.setContentType(contentType);
      return text.getBytes(UTF_8);
    }
    exchange.setContentType("application/json");
    return JSON.writeValueAsBytes(result);
  }
}

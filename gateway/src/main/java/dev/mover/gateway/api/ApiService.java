package dev.mover.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.base.Splitter;
import dev.mover.gateway.api.cluster.DirectoryRoutes;
import dev.mover.gateway.api.request.ApiRequest;
import dev.mover.gateway.api.request.ApiRoute;
import dev.mover.gateway.api.request.Page;
import dev.mover.gateway.api.request.Parameters;
import dev.mover.gateway.api.request.TextResponse;
import dev.mover.gateway.auth.Authenticator;
import dev.mover.gateway.auth.Authorizer;
import dev.mover.gateway.auth.Claims;
import dev.mover.gateway.http.Exchange;
import dev.mover.gateway.http.HttpError;
import dev.mover.gateway.http.HttpService;
import dev.mover.runtime.text.Sizes;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.eclipse.jetty.http.HttpHeader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Authenticates, parses and dispatches requests to the JSON API. It answers unknown paths too. */
public final class ApiService implements HttpService {
  private static final Logger LOGGER = LoggerFactory.getLogger(ApiService.class);
  private static final String PREFIX = "/api/v1";
  private static final int MAX_BODY_BYTES = 4 << 20;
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
  private final Semaphore permits = new Semaphore(MAX_CONCURRENT_REQUESTS);

  public ApiService(Authenticator authenticator, List<ApiRoute> routes) {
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
    if (!permits.tryAcquire()) {
      throw HttpError.unavailable(
          MAX_CONCURRENT_REQUESTS + " API requests are in progress, please retry");
    }
    try {
      ApiRequest request =
          new ApiRequest(
              claims,
              route.matchPath(segments).orElseThrow(),
              parseParameters(exchange, route),
              exchange.getServerName());
      if (route.method().equals("POST")) {
        LOGGER.info("{} token_id={} started", exchange.describeForLog(), claims.tokenId());
      }
      sendResult(exchange, route.handler().handleRequest(request));
    } finally {
      permits.release();
    }
  }

  @Override
  public void sendError(Exchange exchange, HttpError error) throws IOException {
    sendJson(exchange, Map.of("error", new ErrorView(error.getCode(), error.getMessage())));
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

  private static Parameters parseParameters(Exchange exchange, ApiRoute route) throws IOException {
    Map<String, String> query = exchange.parseQuery();
    if (route.method().equals("GET")) {
      return new Parameters(JSON.valueToTree(query), /* isQuery= */ true, route.fieldNames());
    }
    if (!query.isEmpty()) {
      throw HttpError.invalidArgument(
          "a POST takes its fields in the body, not the query: " + query.keySet());
    }
    return new Parameters(readBody(exchange), /* isQuery= */ false, route.fieldNames());
  }

  private static JsonNode readBody(Exchange exchange) throws IOException {
    try (InputStream input = exchange.openRequestBody()) {
      byte[] body = input.readNBytes(MAX_BODY_BYTES + 1);
      if (body.length > MAX_BODY_BYTES) {
        throw new HttpError(
            HttpError.Code.TOO_LARGE, "the body exceeds " + Sizes.format(MAX_BODY_BYTES));
      }
      JsonNode value = JSON.readTree(body);
      return value.isMissingNode() ? JSON.createObjectNode() : value;
    } catch (JsonProcessingException e) {
      throw HttpError.invalidArgument("the body is not valid JSON: " + e.getOriginalMessage());
    } catch (CharConversionException e) {
      throw HttpError.invalidArgument("the body is not UTF-8");
    }
  }

  private static void sendResult(Exchange exchange, Object result) throws IOException {
    if (result instanceof TextResponse(String contentType, String text)) {
      exchange.setContentType(contentType);
      exchange.finishResponse(text.getBytes(UTF_8));
    } else {
      sendJson(exchange, result);
    }
  }

  private static void sendJson(Exchange exchange, Object value) throws IOException {
    exchange.setContentType("application/json");
    exchange.finishResponse(JSON.writeValueAsBytes(value));
  }
}

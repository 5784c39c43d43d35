package dev.mover.cli.api;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.CharMatcher;
import com.google.common.base.Throwables;
import dev.mover.git.wire.LfsProtocol;
import dev.mover.runtime.tls.TlsTrust;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/**
 * A thread-safe client of the HTTP API. Paths are relative to {@code /api/v1}.
 *
 * <p>It uses one ready gateway and selects another after a connection error. A POST is repeated
 * only if it was certainly not sent.
 */
public final class ApiClient {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(90);
  private static final Duration SLOW_RESPONSE_TIMEOUT = Duration.ofMinutes(15);
  private static final Duration BULK_RESPONSE_TIMEOUT = Duration.ofHours(24);

  static {
    // By default HttpURLConnection resends a POST whose response is lost.
    System.setProperty("sun.net.http.retryPost", "false");
    System.getProperties().putIfAbsent("http.maxConnections", "64");
  }

  /** Receives the items of a listing. */
  @FunctionalInterface
  public interface ItemConsumer {
    void accept(JsonNode item) throws IOException;
  }

  private final List<URI> gatewayUrls;
  private final String token;
  private final TlsTrust trust;
  private volatile @Nullable URI selectedUrl;

  /** Where the search for a gateway starts: after the last one that answered 503. */
  private volatile int preferredIndex;

  public ApiClient(List<URI> gatewayUrls, String token) {
    this(gatewayUrls, token, TlsTrust.SYSTEM);
  }

  public ApiClient(List<URI> gatewayUrls, String token, TlsTrust trust) {
    this.gatewayUrls = List.copyOf(gatewayUrls);
    this.token = token;
    this.trust = trust;
  }

  /** Returns the authorities that this client accepts, which also apply to NBD. */
  public TlsTrust getTrust() {
    return trust;
  }

  public List<URI> getGatewayUrls() {
    return gatewayUrls;
  }

  public String getToken() {
    return token;
  }

  /** Validates a gateway's base URL and removes trailing slashes. */
  public static URI parseGatewayUrl(String text) {
    if (!text.matches("(?i)https?://[^/@?#\\s]+(/[^?#\\s]*)?")) {
      throw new IllegalArgumentException(
          "a gateway URL must have the form http://HOST:PORT or https://HOST:PORT, without credentials");
    }
    return URI.create(CharMatcher.is('/').trimTrailingFrom(text));
  }

  /** Escapes {@code text} for use as one path segment or query value. */
  public static String encodeComponent(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
  }

  /** Returns the path of the item {@code id} of a collection such as "/moves". */
  public static String formatItemPath(String collectionPath, String id) {
    if (id.matches("\\.{0,2}") || CharMatcher.anyOf("/\\%").matchesAnyOf(id)) {
      throw new IllegalArgumentException(
          "'" + id + "' is not the id of a move, a node or a namespace");
    }
    return collectionPath + "/" + encodeComponent(id);
  }

  /** Returns whether an unauthenticated GET of {@code url} promptly answers 200. */
  public static boolean isHealthy(URI url, TlsTrust trust) {
    try {
      HttpURLConnection connection = openConnection(url, trust, PROBE_TIMEOUT, PROBE_TIMEOUT);
      readBody(connection);
      return connection.getResponseCode() == HttpURLConnection.HTTP_OK;
    } catch (IOException e) {
      return false;
    }
  }

  /** Returns the gateway in use: a ready one if possible, else a listening one, else the first. */
  public URI getGatewayUrl() {
    URI url = gatewayUrls.size() == 1 ? gatewayUrls.getFirst() : selectedUrl;
    if (url == null) {
      url = findGateway("/readyz").or(() -> findGateway("/healthz")).orElse(gatewayUrls.getFirst());
      selectedUrl = url;
    }
    return url;
  }

  /** Prepares a request outside the API, such as a git request, to the gateway in use. */
  public HttpURLConnection openAuthorizedConnection(String absolutePath) throws IOException {
    return openAuthorizedConnection(
        URI.create(getGatewayUrl() + absolutePath), BULK_RESPONSE_TIMEOUT);
  }

  private HttpURLConnection openAuthorizedConnection(URI url, Duration timeout) throws IOException {
    HttpURLConnection connection = openConnection(url, trust, CONNECT_TIMEOUT, timeout);
    connection.setRequestProperty("Authorization", "Bearer " + token);
    return connection;
  }

  /**
   * Makes the next request select a gateway again, and returns the error for {@code connection}.
   */
  public IOException reportTimeout(HttpURLConnection connection, SocketTimeoutException timeout) {
    selectedUrl = null;
    return new IOException(
        "no response from gateway %s (%s)"
            .formatted(connection.getURL().getAuthority(), timeout.getMessage()),
        timeout);
  }

  /** Makes the next request prefer the gateway after {@code gatewayUrl}. */
  public void avoidGateway(URI gatewayUrl) {
    preferredIndex = gatewayUrls.indexOf(gatewayUrl) + 1;
    selectedUrl = null;
  }

  public JsonNode get(String path) throws IOException {
    return get(path, Map.of());
  }

  public JsonNode get(String path, Map<String, ?> query) throws IOException {
    StringJoiner target = new StringJoiner("&", path + "?", "").setEmptyValue(path);
    query.forEach((key, value) -> target.add(key + "=" + encodeComponent(value.toString())));
    // Only the inspection of replicas makes "show" slow.
    boolean skipsReplicas = Objects.equals(query.get("replicas"), false);
    return sendWithFailover(
        target.toString(), null, skipsReplicas ? RESPONSE_TIMEOUT : selectTimeout(path));
  }

  public JsonNode post(String path) throws IOException {
    return post(path, Map.of());
  }

  public JsonNode post(String path, Map<String, ?> body) throws IOException {
    return sendWithFailover(path, MAPPER.writeValueAsBytes(body), selectTimeout(path));
  }

  /** Passes every item of a paged listing to {@code consumer}, holding one page at a time. */
  public void forEachItem(String path, Map<String, ?> query, ItemConsumer consumer)
      throws IOException {
    forEachItemWhile(path, query, _ -> true, consumer);
  }

  /** Like {@link #forEachItem}, but stops at the first item that fails {@code condition}. */
  public void forEachItemWhile(
      String path, Map<String, ?> query, Predicate<JsonNode> condition, ItemConsumer consumer)
      throws IOException {
    Map<String, Object> pageQuery = new HashMap<>(query);
    JsonNode page;
    do {
      page = get(path, pageQuery);
      for (JsonNode item : page.path("items")) {
        if (!condition.test(item)) {
          return;
        }
        consumer.accept(item);
      }
      pageQuery.put("cursor", page.path("nextCursor").asText());
    } while (page.hasNonNull("nextCursor"));
  }

  /** Returns every item of a paged listing. */
  public List<JsonNode> list(String path, Map<String, ?> query) throws IOException {
    List<JsonNode> items = new ArrayList<>();
    forEachItem(path, query, items::add);
    return items;
  }

  /** Some routes respond only after work that grows with the number or the size of resources. */
  private static Duration selectTimeout(String path) {
    return switch (path.substring(path.lastIndexOf('/') + 1)) {
      case "audit",
          "declare-lost",
          "rebuild",
          "sweeps",
          "purge",
          "gc",
          "diff",
          "resolve",
          "replace" ->
          BULK_RESPONSE_TIMEOUT;
      case "drains", "plan", "rebalances", "bulk-create", "show", "remove" -> SLOW_RESPONSE_TIMEOUT;
      default -> RESPONSE_TIMEOUT;
    };
  }

  private Optional<URI> findGateway(String probePath) {
    int firstIndex = preferredIndex;
    return IntStream.range(firstIndex, firstIndex + gatewayUrls.size())
        .mapToObj(index -> gatewayUrls.get(index % gatewayUrls.size()))
        .filter(url -> isHealthy(URI.create(url + probePath), trust))
        .findFirst();
  }

  private JsonNode sendWithFailover(String target, byte @Nullable [] body, Duration timeout)
      throws IOException {
    for (int attempt = 1; ; attempt++) {
      URI gatewayUrl = getGatewayUrl();
      try {
        return sendRequest(gatewayUrl, target, body, timeout);
      } catch (ApiException e) {
        if (e.getStatus() == HttpURLConnection.HTTP_UNAVAILABLE) {
          // A gateway that is cut off from the directory stays ready.
          avoidGateway(gatewayUrl);
        }
        throw e;
      } catch (SSLHandshakeException e) {
        selectedUrl = null;
        throw new IOException(
            "TLS handshake with gateway %s failed (%s); check the URL's host, and --ca-file or MOVER_CA_FILE"
                .formatted(gatewayUrl, Throwables.getRootCause(e).getMessage()),
            e);
      } catch (IOException e) {
        selectedUrl = null;
        boolean repeatable =
            body == null || e instanceof ConnectException || e instanceof UnknownHostException;
        if (!repeatable || attempt >= gatewayUrls.size()) {
          throw new IOException(
              "no response from gateway "
                  + gatewayUrl
                  + " ("
                  + e.getMessage()
                  + "); "
                  + (repeatable
                      ? "check that the cluster is running"
                      : "the operation may have taken effect"),
              e);
        }
      }
    }
  }

  private JsonNode sendRequest(
      URI gatewayUrl, String target, byte @Nullable [] body, Duration timeout) throws IOException {
    HttpURLConnection connection =
        openAuthorizedConnection(URI.create(gatewayUrl + "/api/v1" + target), timeout);
    connection.setRequestProperty("Accept", "application/json");
    if (body != null) {
      connection.setRequestProperty("Content-Type", "application/json");
      connection.setDoOutput(true);
      try (OutputStream output = connection.getOutputStream()) {
        output.write(body);
      }
    }
    int status = connection.getResponseCode();
    String unexpectedResponse =
        gatewayUrl
            + " answered HTTP "
            + status
            + " without an API response; check the gateway URL and the arguments";
    try {
      JsonNode response = MAPPER.readTree(readBody(connection));
      if (status / 100 != 2 || !response.isContainerNode()) {
        throw new ApiException(
            status, response.path("error").path("message").asText(unexpectedResponse));
      }
      return response;
    } catch (JsonProcessingException e) {
      throw new ApiException(status, unexpectedResponse);
    }
  }

  private static HttpURLConnection openConnection(
      URI url, TlsTrust trust, Duration connectTimeout, Duration responseTimeout)
      throws IOException {
    HttpURLConnection connection = (HttpURLConnection) url.toURL().openConnection();
    if (connection instanceof HttpsURLConnection https) {
      https.setSSLSocketFactory(trust.getSocketFactory());
    }
    connection.setConnectTimeout(Math.toIntExact(connectTimeout.toMillis()));
    connection.setReadTimeout(Math.toIntExact(responseTimeout.toMillis()));
    connection.setInstanceFollowRedirects(false);
    return connection;
  }

  /** Returns the body of a response with status 200, and otherwise throws its text. */
  public static InputStream openSuccessfulBody(HttpURLConnection connection) throws IOException {
    if (connection.getResponseCode() == HttpURLConnection.HTTP_OK) {
      return new BufferedInputStream(connection.getInputStream());
    }
    String body = new String(readBody(connection), StandardCharsets.UTF_8).strip();
    throw new ApiException(
        connection.getResponseCode(),
        "the gateway answered HTTP "
            + connection.getResponseCode()
            + ": "
            + (LfsProtocol.MEDIA_TYPE.equals(connection.getContentType())
                ? MAPPER.readTree(body).path("message").asText()
                : body));
  }

  /** Reads the whole response body, whatever the status. */
  public static byte[] readBody(HttpURLConnection connection) throws IOException {
    try (InputStream input =
        connection.getResponseCode() < HttpURLConnection.HTTP_BAD_REQUEST
            ? connection.getInputStream()
            : connection.getErrorStream()) {
      return input == null ? new byte[0] : input.readAllBytes();
    }
  }
}

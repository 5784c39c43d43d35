package dev.mover.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.UnaryOperator;

/** Forwards an importer's requests to a gateway, and intercepts its first writes. */
final class ImportProxy implements AutoCloseable {
  private static final Set<String> TRANSPORT_HEADERS =
      Set.of("Connection", "Content-length", "Host", "Transfer-encoding");

  /** Decides when the write is delivered, and whether the importer receives its response. */
  @FunctionalInterface
  interface Interceptor {
    HttpResponse<byte[]> interceptWrite(Callable<HttpResponse<byte[]>> delivery) throws Exception;
  }

  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Map<String, UnaryOperator<String>> responseEditors = new ConcurrentHashMap<>();
  private final Map<String, Callable<?>> responseActions = new ConcurrentHashMap<>();
  private final Set<String> refusedPaths = ConcurrentHashMap.newKeySet();
  private final HttpServer server;
  private final String gatewayUrl;
  private final Queue<Interceptor> interceptors;

  ImportProxy(String gatewayUrl, Interceptor... interceptors) throws IOException {
    this.gatewayUrl = gatewayUrl;
    this.interceptors = new ConcurrentLinkedQueue<>(List.of(interceptors));
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::forwardRequest);
    server.start();
  }

  /** Modifies the text of each later response for {@code path}. */
  void replaceInResponses(String path, String target, String replacement) {
    responseEditors.put(path, text -> text.replace(target, replacement));
  }

  void runBeforeResponses(String path, Callable<?> action) {
    responseActions.put(path, action);
  }

  /** Answers each later request for {@code path} with 503. */
  void refuseRequests(String path) {
    refusedPaths.add(path);
  }

  String getUrl() {
    return "http://localhost:" + server.getAddress().getPort();
  }

  @Override
  public void close() {
    server.stop(0);
    assertThat(interceptors).as("the importer has sent a write for each interceptor").isEmpty();
  }

  private void forwardRequest(HttpExchange exchange) throws IOException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(gatewayUrl + exchange.getRequestURI()))
            .method(
                exchange.getRequestMethod(),
                HttpRequest.BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes()));
    exchange.getRequestHeaders().keySet().stream()
        .filter(name -> !TRANSPORT_HEADERS.contains(name))
        .forEach(name -> request.header(name, exchange.getRequestHeaders().getFirst(name)));
    Callable<HttpResponse<byte[]>> delivery =
        () -> client.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
    try (exchange) {
      if (refusedPaths.contains(exchange.getRequestURI().getPath())) {
        exchange.sendResponseHeaders(HttpURLConnection.HTTP_UNAVAILABLE, -1);
        return;
      }
      HttpResponse<byte[]> response;
      try {
        Interceptor interceptor = isWrite(exchange) ? interceptors.poll() : null;
        response = interceptor != null ? interceptor.interceptWrite(delivery) : delivery.call();
        responseActions.getOrDefault(exchange.getRequestURI().getPath(), () -> null).call();
      } catch (Exception e) {
        exchange.sendResponseHeaders(HttpURLConnection.HTTP_BAD_GATEWAY, -1);
        return;
      }
      exchange.sendResponseHeaders(response.statusCode(), 0);
      UnaryOperator<String> editor =
          responseEditors.getOrDefault(
              exchange.getRequestURI().getPath(), UnaryOperator.identity());
      exchange
          .getResponseBody()
          .write(editor.apply(new String(response.body(), ISO_8859_1)).getBytes(ISO_8859_1));
    }
  }

  private static boolean isWrite(HttpExchange exchange) {
    String path = exchange.getRequestURI().getPath();
    return exchange.getRequestMethod().equals("POST")
        && !path.endsWith("/git-upload-pack")
        && !path.endsWith("/repositories");
  }
}

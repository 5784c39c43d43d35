package dev.mover.bench.peers;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Serves a directory's repositories on loopback, without authentication, through {@code git
 * http-backend}.
 */
public final class StockGitServer implements AutoCloseable {
  private static final int BACKLOG = 1024;
  private static final Map<String, String> VARIABLES_BY_HEADER =
      Map.of(
          "Content-Type",
          "CONTENT_TYPE",
          "Content-Encoding",
          "HTTP_CONTENT_ENCODING",
          "Git-Protocol",
          "GIT_PROTOCOL");

  private final HttpServer server;
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final Path root;

  public StockGitServer(Path root) throws IOException {
    this.root = root;
    // Nagle's algorithm would add a delayed ACK to each response.
    System.setProperty("sun.net.httpserver.nodelay", "true");
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), BACKLOG);
    server.createContext("/", this::handleRequest);
    server.setExecutor(executor);
    server.start();
  }

  public URI getUrl() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  @Override
  public void close() {
    server.stop(0);
    executor.close();
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    Process backend = startBackend(exchange);
    try (exchange;
        InputStream output = backend.getInputStream()) {
      try (OutputStream input = backend.getOutputStream()) {
        exchange.getRequestBody().transferTo(input);
      }
      Headers headers = exchange.getResponseHeaders();
      for (String line = readHeaderLine(output); !line.isEmpty(); line = readHeaderLine(output)) {
        String[] fields = line.split(": ", 2);
        headers.add(fields[0], fields[1]);
      }
      String status = Objects.toString(headers.getFirst("Status"), "200");
      exchange.sendResponseHeaders(Integer.parseInt(status.substring(0, 3)), 0);
      byte[] buffer = new byte[16 << 10];
      for (int length = output.read(buffer); length >= 0; length = output.read(buffer)) {
        exchange.getResponseBody().write(buffer, 0, length);
        if (output.available() == 0) {
          // A keepalive would otherwise stay in the buffer.
          exchange.getResponseBody().flush();
        }
      }
    }
  }

  private Process startBackend(HttpExchange exchange) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(
                "git", "-c", "core.fsync=all", "-c", "receive.autogc=false", "http-backend")
            .redirectError(ProcessBuilder.Redirect.DISCARD);
    Map<String, String> environment = builder.environment();
    environment.put("GIT_PROJECT_ROOT", root.toString());
    environment.put("GIT_HTTP_EXPORT_ALL", "1");
    environment.put("GIT_CONFIG_GLOBAL", "/dev/null");
    environment.put("REMOTE_USER", "bench");
    environment.put("REQUEST_METHOD", exchange.getRequestMethod());
    environment.put("PATH_INFO", exchange.getRequestURI().getPath());
    environment.put("QUERY_STRING", Objects.toString(exchange.getRequestURI().getQuery(), ""));
    VARIABLES_BY_HEADER.forEach(
        (header, variable) ->
            environment.put(
                variable, Objects.toString(exchange.getRequestHeaders().getFirst(header), "")));
    return builder.start();
  }

  private static String readHeaderLine(InputStream input) throws IOException {
    StringBuilder line = new StringBuilder();
    for (int value = input.read(); value >= 0 && value != '\n'; value = input.read()) {
      line.append((char) value);
    }
    return line.toString().strip();
  }
}

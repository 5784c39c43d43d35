package dev.mover.gateway.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.runtime.time.Conditions;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.junit.jupiter.api.Test;

final class ConnectionLimitTest {
  private static final long IDLE_TIMEOUT_MILLIS = 300_000;

  private final Server server = new Server();
  private final ServerConnector connector = new ServerConnector(server, 1, 1);
  private final ConnectionLimit limit = new ConnectionLimit(2, connector);

  @Test
  void shortensTheIdleTimeoutAndEndsPersistenceOnlyNearTheLimit() throws Exception {
    connector.setHost("127.0.0.1");
    connector.setIdleTimeout(IDLE_TIMEOUT_MILLIS);
    server.addConnector(connector);
    server.addBean(limit);
    server.setHandler(new ServiceDispatcher(List.of(new HealthService(() -> true))));
    server.start();

    try (Socket first = openConnection()) {
      assertIdleTimeout(1, IDLE_TIMEOUT_MILLIS);
      try (Socket second = openConnection()) {
        assertIdleTimeout(2, 10_000);
        assertThat(requestHeaders(second)).contains("Connection: close");
      }
      assertIdleTimeout(1, IDLE_TIMEOUT_MILLIS);
      assertThat(requestHeaders(first))
          .contains("HTTP/1.1 200 OK")
          .doesNotContain("Connection: close");
    } finally {
      server.stop();
    }
  }

  private static List<String> requestHeaders(Socket socket) throws IOException {
    socket
        .getOutputStream()
        .write("GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(US_ASCII));
    return new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII))
        .lines()
        .takeWhile(line -> !line.isEmpty())
        .toList();
  }

  private Socket openConnection() throws IOException {
    return new Socket(connector.getHost(), connector.getLocalPort());
  }

  private void assertIdleTimeout(int connectionCount, long expectedMillis) {
    Conditions.waitUntil(
        () ->
            limit.getNetworkConnectionCount() == connectionCount
                && connector.getConnectedEndPoints().size() == connectionCount,
        Duration.ofMinutes(1));
    limit.updateIdleTimeouts();
    assertThat(connector.getConnectedEndPoints())
        .hasSize(connectionCount)
        .extracting(EndPoint::getIdleTimeout)
        .containsOnly(expectedMillis);
  }
}

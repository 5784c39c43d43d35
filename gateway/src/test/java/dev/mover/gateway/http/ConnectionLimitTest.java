package dev.mover.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.runtime.Conditions;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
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
  void shortensTheIdleTimeoutOnlyNearTheLimit() throws Exception {
    connector.setHost("127.0.0.1");
    connector.setIdleTimeout(IDLE_TIMEOUT_MILLIS);
    server.addConnector(connector);
    server.addBean(limit);
    server.start();

    try (Socket _ = openConnection()) {
      assertIdleTimeout(1, IDLE_TIMEOUT_MILLIS);
      try (Socket _ = openConnection()) {
        assertIdleTimeout(2, 10_000);
      }
      assertIdleTimeout(1, IDLE_TIMEOUT_MILLIS);
    } finally {
      server.stop();
    }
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

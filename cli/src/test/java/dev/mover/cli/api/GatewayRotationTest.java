package dev.mover.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;

final class GatewayRotationTest {
  @Test
  void theRequestAfterA503GoesToTheNextReadyGateway() throws IOException {
    try (Closer closer = Closer.create()) {
      ApiClient client =
          new ApiClient(List.of(startGateway(closer, 503), startGateway(closer, 200)), "token");

      assertThatThrownBy(() -> client.get("/nodes")).isInstanceOf(ApiException.class);

      assertThat(client.get("/nodes").get("status").asInt()).isEqualTo(200);
    }
  }

  private static URI startGateway(Closer closer, int apiStatus) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/readyz", exchange -> sendStatus(exchange, 200));
    server.createContext("/api", exchange -> sendStatus(exchange, apiStatus));
    server.start();
    closer.register(() -> server.stop(0));
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  private static void sendStatus(HttpExchange exchange, int status) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(("{\"status\":" + status + "}").getBytes(UTF_8));
    }
  }
}

package dev.mover.cli.exporter;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.mover.cli.api.ApiClient;
import dev.mover.git.wire.PacketLines;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;

/** The gateway answers like 0.1.0, which acknowledges no annotated tag. */
final class FetchClientTest {
  private static final ObjectId TAG_ID = ObjectId.fromString("1".repeat(40));
  private static final ObjectId MISSING_ID = ObjectId.fromString("2".repeat(40));
  private static final ObjectId UNREADABLE_ID = ObjectId.fromString("3".repeat(40));

  @Test
  void findsAnAnnotatedTagThatTheServerDoesNotAcknowledge() throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", FetchClientTest::answerFetch);
    server.start();
    try {
      URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
      FetchClient client =
          new FetchClient(
              new ApiClient(List.of(url), "token"), new RepositoryIdentity("a".repeat(32), "web"));

      assertThat(client.hasObjects(Set.of(TAG_ID))).isTrue();
      assertThat(client.hasObjects(Set.of(TAG_ID, MISSING_ID))).isFalse();
      assertThatThrownBy(() -> client.hasObjects(Set.of(UNREADABLE_ID)))
          .hasMessageContaining("read failed");
    } finally {
      server.stop(0);
    }
  }

  private static void answerFetch(HttpExchange exchange) throws IOException {
    String request = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
    exchange.sendResponseHeaders(200, 0);
    try (OutputStream response = exchange.getResponseBody()) {
      if (request.contains("want " + MISSING_ID.name())) {
        PacketLines.writeLine(response, "ERR upload-pack: not our ref " + MISSING_ID.name());
      } else if (request.contains(UNREADABLE_ID.name())) {
        PacketLines.writeLine(response, "ERR upload-pack: read failed");
      } else {
        PacketLines.writeLine(response, "acknowledgments");
        PacketLines.writeLine(response, "NAK");
        PacketLines.writeFlush(response);
      }
    }
  }
}

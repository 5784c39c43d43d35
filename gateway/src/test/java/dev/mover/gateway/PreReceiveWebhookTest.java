package dev.mover.gateway;

import static dev.mover.gateway.FakeCluster.NAME;
import static dev.mover.gateway.FakeCluster.RESOURCE_ID;
import static dev.mover.gateway.ScriptedNamespace.replyWith;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.mover.gateway.auth.Claims;
import dev.mover.gateway.auth.Scope;
import dev.mover.gateway.push.PreReceiveWebhook;
import dev.mover.git.wire.ImportRequest;
import dev.mover.git.wire.PacketLines;
import dev.mover.protocol.AccessResponse;
import dev.mover.runtime.memory.MemoryBudget;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PreReceiveWebhookTest extends GitServiceFixture {
  private static final String OLD_ID = "1".repeat(40);
  private static final String NEW_ID = "2".repeat(40);

  private final Claims claims =
      Claims.create(Scope.WRITE, "acme/*", Claims.NO_EXPIRY).withSubject("zoë");
  private final List<String> bodies = new CopyOnWriteArrayList<>();
  private final List<String> signatures = new CopyOnWriteArrayList<>();
  private HttpServer server;

  @Test
  void largePushIsAnnouncedWhileItWaitsForTheWebhook() throws Exception {
    startWebhook(
        Duration.ofMinutes(1),
        exchange -> {
          boolean isAnnounced =
              Uninterruptibles.tryAcquireUninterruptibly(
                  cluster.source.pushAnnouncements, Duration.ofSeconds(30));
          createReply(isAnnounced ? 204 : 403, "").handle(exchange);
        });

    assertThat(sendPush("git-receive-pack", 2 << 20).body()).contains("ok refs/heads/main");

    assertThat(cluster.source.bodies).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2 << 20})
  void isAskedOnceAlthoughThePushIsReplayed(int packBytes) throws Exception {
    startWebhook(Duration.ofMinutes(1), createReply(204, ""));
    cluster.source.setReplies(
        replyWith(AccessResponse.Status.RETRY, 1), replyWith(AccessResponse.Status.OK, 2));

    assertThat(sendPush("git-receive-pack", packBytes).body()).contains("ok refs/heads/main");

    assertThat(cluster.source.bodies).hasSize(2);
    assertThat(bodies)
        .containsExactly(
            """
            {"id":"%s","name":"acme/web","subject":"zoë","tokenId":"%s","scope":"write",\
            "updates":[{"ref":"refs/heads/main","oldId":"%s","newId":"%s"}],\
            "pushOptions":["ci.skip","title=\\"é\\""]}"""
                .formatted(RESOURCE_ID, claims.tokenId(), OLD_ID, NEW_ID));
    assertThat(signatures)
        .containsExactly(
            "sha256="
                + Hashing.hmacSha256("secret".getBytes(UTF_8))
                    .hashString(bodies.getFirst(), UTF_8));
  }

  @ParameterizedTest
  @CsvSource({
    "403,0,refused the push: needs a review",
    "403,2000000,refused the push: needs a review",
    "500,0,answered with status 500",
    "302,0,answered with status 302"
  })
  void refusesThePushUnlessTheStatusIsASuccess(int status, int packBytes, String message)
      throws Exception {
    startWebhook(Duration.ofMinutes(1), createReply(status, "needs a\nreview\n"));

    assertRefused(packBytes, message);
  }

  @Test
  void refusesThePushIfTheResponseStallsInItsBody() throws Exception {
    startWebhook(
        Duration.ofMillis(500),
        exchange -> {
          exchange.sendResponseHeaders(200, 10);
          exchange.getResponseBody().flush();
        });

    assertRefused(0, "did not answer within 500ms");
  }

  @Test
  void refusesThePushIfTheConnectionEndsWithoutAResponse() throws Exception {
    startWebhook(Duration.ofMinutes(1), exchange -> exchange.close());

    assertRefused(0, "is unreachable");
  }

  @Test
  void importEndpointDoesNotBypassIt() throws Exception {
    startWebhook(Duration.ofMinutes(1), createReply(403, "needs a review"));

    HttpResponse<String> response = sendPush("mover-import", 0);

    assertThat(response.statusCode()).isEqualTo(409);
    assertThat(response.body()).contains("needs a review");
    assertThat(cluster.source.writes).isEmpty();
  }

  private void assertRefused(int packBytes, String message) throws Exception {
    assertThat(sendPush("git-receive-pack", packBytes).body())
        .contains("ng refs/heads/main the pre-receive webhook " + message);
    assertThat(cluster.source.writes).isEmpty();
  }

  private HttpResponse<String> sendPush(String endpoint, int packBytes) throws Exception {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    PacketLines.writeLine(
        body, OLD_ID + " " + NEW_ID + " refs/heads/main\0report-status push-options");
    PacketLines.writeFlush(body);
    PacketLines.writeLine(body, "ci.skip");
    PacketLines.writeLine(body, PacketLines.encodeText("title=\"é\""));
    PacketLines.writeFlush(body);
    body.write(new byte[packBytes]);
    return sendRequest(
        createPush(body.toByteArray())
            .uri(URI.create("http://127.0.0.1:%d/%s.git/%s".formatted(port, NAME, endpoint)))
            .header(ImportRequest.HEADER_NAME, RESOURCE_ID + ",,id,,")
            .setHeader("Authorization", "Bearer " + tokens.encodeToken(claims)));
  }

  private HttpHandler createReply(int status, String text) {
    return exchange -> {
      try (exchange) {
        bodies.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
        signatures.add(exchange.getRequestHeaders().getFirst("Mover-Signature"));
        exchange.sendResponseHeaders(status, text.isEmpty() ? -1 : text.length());
        exchange.getResponseBody().write(text.getBytes(UTF_8));
      }
    };
  }

  private void startWebhook(Duration timeout, HttpHandler handler) throws IOException {
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", handler);
    server.start();
    closer.register(() -> server.stop(0));
    URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/hook");
    webhook = closer.register(new PreReceiveWebhook(url, timeout, "secret", MemoryBudget.PROCESS));
    startListener(8 << 20, 8 << 20, Duration.ofSeconds(60), 100);
  }
}

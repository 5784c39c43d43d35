package dev.mover.gateway;

import static dev.mover.gateway.FakeCluster.NAME;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.mover.protocol.AccessResponse;
import dev.mover.rpc.client.RpcClient;
import dev.mover.runtime.time.Conditions;
import dev.mover.runtime.time.Deadline;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The requests that selector threads serve with multiplexed calls. */
@Timeout(120)
class NonblockingGitServiceTest extends GitServiceFixture {
  @Test
  void repeatsASmallReadThatFailsAfterPartOfItsResponse() throws Exception {
    cluster.source.readResponse =
        output -> {
          cluster.source.readResponse =
              retryOutput -> retryOutput.write("complete".getBytes(UTF_8));
          output.write("partial".getBytes(UTF_8));
          output.flush();
          throw new IOException("scripted failure");
        };

    assertThat(sendRequest(createRequest(NAME + ADVERTISEMENT)).body()).isEqualTo("complete");
  }

  @Test
  void readThatOutlastsItsHoldIsNotHeldAgainAsAStream() throws Exception {
    startListener(8 << 20, 8 << 20, Duration.ofSeconds(8), 100);
    CountDownLatch hasFinished = new CountDownLatch(1);
    Supplier<Deadline> outageEnd = Suppliers.memoize(() -> Deadline.after(Duration.ofSeconds(6)));
    cluster.source.setReplies(
        () -> {
          Uninterruptibles.awaitUninterruptibly(hasFinished);
          throw new IOException("scripted failure");
        },
        () ->
            ScriptedNamespace.replyWith(
                    outageEnd.get().isExpired()
                        ? AccessResponse.Status.OK
                        : AccessResponse.Status.RETRY,
                    1)
                .produceResponse());

    try {
      assertThat(sendRequest(createRequest(NAME + ADVERTISEMENT)).statusCode()).isEqualTo(503);
    } finally {
      hasFinished.countDown();
    }
  }

  @Test
  void servesRefListingsOnBothSidesOfTheMultiplexedSizeLimit() throws Exception {
    String command = "0014command=ls-refs\n0000";
    for (int excessBytes : List.of(0, 1)) {
      String expected = "r".repeat(RpcClient.MAX_MULTIPLEXED_BODY_BYTES + excessBytes);
      cluster.source.readResponse = output -> output.write(expected.getBytes(UTF_8));
      assertThat(sendRequest(createRequest(NAME + ADVERTISEMENT)).body()).isEqualTo(expected);

      cluster.source.bodies.clear();
      HttpRequest.Builder listing =
          createRequest(NAME + "/git-upload-pack")
              .header("Git-Protocol", "version=2")
              .header("Content-Type", "application/x-git-upload-pack-request")
              .POST(BodyPublishers.ofString(command));
      assertThat(sendRequest(listing).body()).isEqualTo(expected);
      assertThat(cluster.source.bodies)
          .hasSize(1 + excessBytes)
          .allMatch(body -> body.toStringUtf8().endsWith(command));
    }
  }

  @Test
  void answersEveryPipelinedRequest() throws Exception {
    cluster.source.readResponse = output -> output.write("<refs>".getBytes(UTF_8));
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket
          .getOutputStream()
          .write(
              (formatHead("GET", ADVERTISEMENT, "").repeat(49)
                      + formatHead("GET", ADVERTISEMENT, "Connection: close\r\n"))
                  .getBytes(UTF_8));

      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8).split("<refs>", -1))
          .hasSize(51);
    }
  }

  @Test
  void clientsThatStopSendingOrReadingDelayNoOtherRequest() throws Exception {
    cluster.source.readResponse = output -> output.write(new byte[100_000]);
    byte[] body = createPushBody(10_000);
    try (Socket slowWriter = new Socket(InetAddress.getLoopbackAddress(), port);
        Socket slowReader = new Socket(InetAddress.getLoopbackAddress(), port)) {
      slowWriter.getOutputStream().write(formatPushHead(body.length).getBytes(UTF_8));
      slowWriter.getOutputStream().write(body, 0, 5000);
      slowReader
          .getOutputStream()
          .write(formatHead("GET", ADVERTISEMENT, "").repeat(100).getBytes(UTF_8));

      for (int index = 0; index < 100; index++) {
        assertThat(sendRequest(createPush(body)).body()).contains("ok refs/heads/main");
      }

      slowWriter.getOutputStream().write(body, 5000, 5000);
      assertThat(slowWriter.getInputStream().readAllBytes())
          .asString(UTF_8)
          .contains("ok refs/heads/main");
      assertThat(cluster.source.bodies)
          .filteredOn(received -> received.endsWith(ByteString.copyFrom(body)))
          .hasSize(101);
    }
  }

  @Test
  void limitsTheStreamedPushesThatAwaitAStalledNode() throws Exception {
    startListener(8 << 20, 8 << 20, Duration.ofSeconds(60), 1000);
    CompletableFuture<AccessResponse> stalledResponse = new CompletableFuture<>();
    cluster.source.setReplies(stalledResponse::join);
    List<CompletableFuture<HttpResponse<String>>> pushes =
        Stream.generate(
                () ->
                    client.sendAsync(
                        createChunkedPush(createPushBody(1000)).build(), BodyHandlers.ofString()))
            .limit(50)
            .toList();
    Conditions.waitUntil(() -> cluster.source.writes.size() >= 32, Duration.ofSeconds(50));
    Thread.sleep(500);
    assertThat(cluster.source.writes).hasSize(32);

    stalledResponse.complete(
        ScriptedNamespace.replyWith(AccessResponse.Status.OK, 1).produceResponse());
    assertThat(pushes)
        .allSatisfy(push -> assertThat(push.join().body()).contains("ok refs/heads/main"));
  }

  @Test
  void neverForwardsATruncatedPush() throws Exception {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.getOutputStream().write(formatPushHead(1001).getBytes(UTF_8));
      socket.getOutputStream().write(createPushBody(1000));
      socket.shutdownOutput();

      assertThat(socket.getInputStream().readAllBytes()).asString(UTF_8).startsWith("HTTP/1.1 400");
      assertThat(cluster.source.writes).isEmpty();
    }
  }

  private String formatPushHead(int bodyBytes) {
    return formatHead(
        "POST",
        "/git-receive-pack",
        "Connection: close\r\nContent-Type: application/x-git-receive-pack-request\r\nContent-Length: "
            + bodyBytes
            + "\r\n");
  }

  private String formatHead(String method, String endpoint, String headers) {
    return "%s /%s%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n%s\r\n"
        .formatted(method, NAME, endpoint, tokens.issueAdmin(), headers);
  }
}

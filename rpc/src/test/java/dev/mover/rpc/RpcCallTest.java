package dev.mover.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.StringValue;
import dev.mover.rpc.RpcException.Status;
import dev.mover.rpc.client.RpcCall;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.connection.ConnectionPool;
import dev.mover.rpc.connection.FrameFormat;
import dev.mover.rpc.server.RpcServer;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RpcCallTest extends RpcFixture {
  @Test
  void bodiesAroundBufferBoundariesRoundTripOnOneConnection() throws IOException {
    Random random = new Random(1);
    try (FaultProxy proxy = new FaultProxy(server.getPort())) {
      for (int boundary :
          new int[] {
            50,
            FrameFormat.IDLE_BUFFER_BYTES,
            FrameFormat.BULK_BUFFER_BYTES,
            2 * FrameFormat.BULK_BUFFER_BYTES
          }) {
        for (int length = boundary - 50; length <= boundary + 10; length++) {
          byte[] body = new byte[length];
          random.nextBytes(body);
          assertThat(echoBody(server.getAddress(), body)).isEqualTo(body);
        }
        assertThat(echoBody(proxy.getAddress(), new byte[boundary])).hasSize(boundary);
      }
      assertThat(proxy.getConnectionCount()).isEqualTo(1);
    }
  }

  @Test
  void concurrentCallersReceiveTheirOwnResponses() throws Exception {
    try (ExecutorService executor =
        Executors.newFixedThreadPool(32, Thread.ofVirtual().factory())) {
      List<Future<StringValue>> responses =
          IntStream.range(0, 5000)
              .mapToObj(
                  i ->
                      executor.submit(
                          () ->
                              client.call(
                                  server.getAddress(), ECHO, StringValue.of("call " + i), TIMEOUT)))
              .toList();
      for (int i = 0; i < responses.size(); i++) {
        assertThat(responses.get(i).get().getValue()).isEqualTo("call " + i);
      }
    }
  }

  @Test
  void messageSizeIsLimited() throws IOException {
    StringValue large = StringValue.of("x".repeat(FrameFormat.MAX_MESSAGE_BYTES - 5));
    assertThat(client.call(server.getAddress(), ECHO, large, TIMEOUT).getSerializedSize())
        .isEqualTo(FrameFormat.MAX_MESSAGE_BYTES);
    assertStatus(
        Status.INVALID,
        () ->
            client.call(
                server.getAddress(), ECHO, StringValue.of(large.getValue() + "x"), TIMEOUT));
  }

  @Test
  void handlerMayRespondWithoutReadingLargeBody() throws IOException {
    try (FaultProxy proxy = new FaultProxy(server.getPort())) {
      try (RpcCall<StringValue> call = client.open(proxy.getAddress(), ECHO, REQUEST, TIMEOUT)) {
        writeMebibytes(call.getRequestBody(), 256);
        assertThat(call.awaitResponse()).isEqualTo(REQUEST);
      }
      assertThat(echoBody(proxy.getAddress(), new byte[] {7})).containsExactly(7);
      assertThat(proxy.getConnectionCount()).isEqualTo(1);
    }
  }

  @Test
  void failureAfterResponseMakesBodyThrow() throws IOException {
    server.registerStreaming(
        CUSTOM,
        (request, exchange) -> {
          exchange.respond(request);
          writeMebibytes(exchange.getResponseBody(), 1);
          throw new RpcException(Status.CORRUPT, "checksum mismatch");
        });
    try (RpcCall<StringValue> call = client.open(server.getAddress(), CUSTOM, REQUEST, TIMEOUT)) {
      assertThat(call.awaitResponse()).isEqualTo(REQUEST);
      assertStatus(Status.CORRUPT, () -> call.getResponseBody().readAllBytes());
    }
  }

  @Test
  void abandonedRequestBodyNeverReadsAsComplete() throws Exception {
    CompletableFuture<Integer> firstByte = new CompletableFuture<>();
    CompletableFuture<Boolean> completed = new CompletableFuture<>();
    server.registerStreaming(
        CUSTOM,
        (_, exchange) -> {
          try {
            firstByte.complete(exchange.getRequestBody().read());
            completed.complete(exchange.getRequestBody().read() < 0);
          } finally {
            completed.complete(false);
          }
        });
    try (RpcCall<StringValue> call = client.open(server.getAddress(), CUSTOM, REQUEST, TIMEOUT);
        OutputStream body = call.getRequestBody()) {
      body.write(42);
      body.flush();
      assertThat(firstByte.get()).isEqualTo(42);
    }
    assertThat(completed.get()).isFalse();
  }

  @Test
  void nestedFailureHasUnknownOutcome() throws IOException {
    try (RpcServer other = startServer("127.0.0.1:0")) {
      server.register(CUSTOM, request -> client.call(other.getAddress(), CUSTOM, request, TIMEOUT));
      assertStatus(
          Status.UNAVAILABLE, () -> client.call(other.getAddress(), CUSTOM, REQUEST, TIMEOUT));
      assertStatus(
          Status.INTERNAL, () -> client.call(server.getAddress(), CUSTOM, REQUEST, TIMEOUT));
    }
  }

  @Test
  void keepalivesSustainSlowHandlerButDoNotExtendDeadline() throws IOException {
    server.registerStreaming(
        CUSTOM,
        (_, exchange) -> {
          Thread.sleep(ConnectionPool.SILENCE_TIMEOUT.plusSeconds(1));
          long bodyBytes = exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
          Thread.sleep(ConnectionPool.SILENCE_TIMEOUT.plusSeconds(1));
          exchange.respond(StringValue.of(Long.toString(bodyBytes >> 20)));
        });
    try (RpcCall<StringValue> call = client.open(server.getAddress(), CUSTOM, REQUEST, TIMEOUT)) {
      writeMebibytes(call.getRequestBody(), 64);
      assertThat(call.awaitResponse().getValue()).isEqualTo("64");
    }
    assertStatus(
        Status.TIMEOUT,
        () -> client.call(server.getAddress(), CUSTOM, REQUEST, Duration.ofSeconds(1)));
  }

  @Test
  void addressOverrideSelectsTarget() throws IOException {
    try (RpcClient overriding = new RpcClient(secret, Map.of("advertised", server.getAddress()))) {
      assertThat(overriding.call("advertised", ECHO, REQUEST, TIMEOUT)).isEqualTo(REQUEST);
    }
  }
}

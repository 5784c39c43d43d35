package dev.mover.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.StringValue;
import dev.mover.rpc.RpcException.Status;
import dev.mover.rpc.client.RpcCall;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.server.RpcServer;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import javax.net.ssl.SSLContext;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** A server with two echo methods, and a client that shares its secret. */
abstract class RpcFixture {
  static final Duration TIMEOUT = Duration.ofSeconds(60);
  static final StringValue REQUEST = StringValue.of("request");
  static final RpcMethod<StringValue, StringValue> ECHO = defineMethod("echo");
  static final RpcMethod<StringValue, StringValue> ECHO_BODY = defineMethod("echoBody");
  static final RpcMethod<StringValue, StringValue> CUSTOM = defineMethod("custom");

  final ClusterSecret secret = ClusterSecret.generate();
  final RpcClient client = new RpcClient(secret, getTlsContext(), Map.of());
  final Queue<StringValue> echoedRequests = new ConcurrentLinkedQueue<>();
  RpcServer server;

  @BeforeEach
  void startDefaultServer() throws IOException {
    server = startServer("127.0.0.1:0");
  }

  @AfterEach
  void closeEndpoints() {
    client.close();
    server.close();
  }

  /** Returns null for plaintext. */
  @Nullable SSLContext getTlsContext() {
    return null;
  }

  RpcServer startServer(String address) throws IOException {
    RpcServer started = RpcServer.start(address, secret, getTlsContext());
    started.register(
        ECHO,
        request -> {
          echoedRequests.add(request);
          return request;
        });
    started.registerStreaming(
        ECHO_BODY,
        (request, exchange) -> {
          byte[] body = exchange.getRequestBody().readAllBytes();
          exchange.respond(request);
          exchange.getResponseBody().write(body);
        });
    return started;
  }

  byte[] echoBody(String address, byte[] body) throws IOException {
    try (RpcCall<StringValue> call = client.open(address, ECHO_BODY, REQUEST, TIMEOUT)) {
      call.getRequestBody().write(body);
      assertThat(call.awaitResponse()).isEqualTo(REQUEST);
      return call.getResponseBody().readAllBytes();
    }
  }

  static void writeMebibytes(OutputStream body, int count) throws IOException {
    byte[] chunk = new byte[1 << 20];
    for (int i = 0; i < count; i++) {
      body.write(chunk);
    }
  }

  static void assertStatus(Status expected, ThrowingCallable operation) {
    assertThatThrownBy(operation)
        .isInstanceOfSatisfying(
            RpcException.class,
            e -> assertThat(e.getStatus()).as(e.getMessage()).isEqualTo(expected));
  }

  private static RpcMethod<StringValue, StringValue> defineMethod(String name) {
    return new RpcMethod<>(name, StringValue.parser(), StringValue.parser());
  }
}

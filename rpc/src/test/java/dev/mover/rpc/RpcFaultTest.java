package dev.mover.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.StringValue;
import dev.mover.rpc.RpcException.Status;
import dev.mover.rpc.client.RpcCall;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.connection.ConnectionPool;
import dev.mover.rpc.connection.FrameType;
import dev.mover.rpc.connection.FrameWriter;
import dev.mover.rpc.connection.Handshake;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class RpcFaultTest extends RpcFixture {
  private static final Duration ONE_HOUR = Duration.ofHours(1);

  @Test
  void wrongSecretIsRejected() {
    try (RpcClient other = new RpcClient(ClusterSecret.generate())) {
      assertThatThrownBy(() -> other.call(server.getAddress(), ECHO, REQUEST, TIMEOUT))
          .hasMessageContaining("different cluster secret");
    }
    assertThat(echoedRequests).isEmpty();
  }

  @Test
  void serverRejectsInvalidClientProof() throws IOException {
    try (FaultProxy proxy =
        new FaultProxy(server.getPort(), Handshake.HELLO_BYTES, FaultProxy.NO_CORRUPTION)) {
      assertStatus(
          Status.DISCONNECTED, () -> client.call(proxy.getAddress(), ECHO, REQUEST, TIMEOUT));
    }
    assertThat(echoedRequests).isEmpty();
  }

  @Test
  void unknownWireVersionIsRejected() throws IOException {
    try (FaultProxy proxy = new FaultProxy(server.getPort(), FaultProxy.NO_CORRUPTION, 7)) {
      assertThatThrownBy(() -> client.call(proxy.getAddress(), ECHO, REQUEST, TIMEOUT))
          .hasMessageContaining("wire version 254");
    }
  }

  @Test
  void corruptedBodyIsDetectedInEitherDirection() throws IOException {
    try (FaultProxy requestProxy =
            new FaultProxy(server.getPort(), 5000, FaultProxy.NO_CORRUPTION);
        FaultProxy responseProxy =
            new FaultProxy(server.getPort(), FaultProxy.NO_CORRUPTION, 5000)) {
      assertStatus(
          Status.DISCONNECTED, () -> echoBody(requestProxy.getAddress(), new byte[10_000]));
      assertStatus(
          Status.DISCONNECTED, () -> echoBody(responseProxy.getAddress(), new byte[10_000]));
    }
  }

  @Test
  void serverSurvivesFuzzedFrames() throws IOException {
    Random random = new Random(2);
    List<FrameType> types = List.of(FrameType.values());
    for (int iteration = 0; iteration < Integer.getInteger("mover.fuzzCount", 300); iteration++) {
      ByteArrayOutputStream encoded = new ByteArrayOutputStream();
      FrameWriter writer = new FrameWriter(encoded::write);
      if (random.nextBoolean()) {
        writer.appendMessage(FrameType.REQUEST, REQUEST, ECHO.name());
      }
      for (int i = 0; i < 4; i++) {
        writer.appendFrame(
            types.get(random.nextInt(types.size())), "x".repeat(random.nextInt(200)));
      }
      writer.flush();
      byte[] bytes = encoded.toByteArray();
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
        Handshake.runAsClient(socket, secret);
        socket.getOutputStream().write(bytes);
      }
      assertThat(client.call(server.getAddress(), ECHO, REQUEST, TIMEOUT)).isEqualTo(REQUEST);
    }
    assertThat(echoedRequests).containsOnly(REQUEST);
  }

  @Test
  void readOnlyCallUsesAnIdleConnectionWithoutAPing() throws Exception {
    try (FaultProxy proxy = new FaultProxy(server.getPort())) {
      client.call(proxy.getAddress(), ECHO, REQUEST, TIMEOUT);
      proxy.freeze();
      Thread.sleep(ConnectionPool.VALIDATION_AGE.multipliedBy(2));
      assertStatus(
          Status.TIMEOUT,
          () -> client.call(proxy.getAddress(), ECHO.toReadOnly(), REQUEST, TIMEOUT));
    }
  }

  @Test
  void stalePooledConnectionIsReplacedBeforeSending() throws Exception {
    try (FaultProxy proxy = new FaultProxy(server.getPort())) {
      client.call(proxy.getAddress(), ECHO, REQUEST, TIMEOUT);
      server.close();
      server = startServer("127.0.0.1:0");
      proxy.setTargetPort(server.getPort());
      Thread.sleep(ConnectionPool.VALIDATION_AGE.multipliedBy(2));
      assertThat(client.call(proxy.getAddress(), ECHO, REQUEST, TIMEOUT)).isEqualTo(REQUEST);
    }
    assertThat(echoedRequests).hasSize(2);
  }

  @Test
  void frozenPeerIsUnreachableThroughIdleConnection() throws Exception {
    try (FaultProxy proxy = new FaultProxy(server.getPort())) {
      client.call(proxy.getAddress(), ECHO, REQUEST, TIMEOUT);
      proxy.freeze();
      Thread.sleep(ConnectionPool.VALIDATION_AGE.multipliedBy(2));
      assertStatus(
          Status.UNREACHABLE, () -> client.call(proxy.getAddress(), ECHO, REQUEST, ONE_HOUR));
    }
  }

  @Test
  void frozenPeerIsDetectedBeforeDeadline() throws IOException {
    try (FaultProxy proxy = new FaultProxy(server.getPort());
        RpcCall<StringValue> reading =
            client.open(proxy.getAddress(), ECHO_BODY, REQUEST, ONE_HOUR);
        RpcCall<StringValue> bulkWriting =
            client.open(proxy.getAddress(), ECHO_BODY, REQUEST, ONE_HOUR);
        RpcCall<StringValue> slowWriting =
            client.open(proxy.getAddress(), ECHO_BODY, REQUEST, ONE_HOUR)) {
      proxy.freeze();
      assertStatus(Status.TIMEOUT, reading::awaitResponse);
      assertStatus(Status.TIMEOUT, () -> writeMebibytes(bulkWriting.getRequestBody(), 1024));
      assertStatus(
          Status.TIMEOUT,
          () -> {
            while (true) {
              slowWriting.getRequestBody().write(1);
              slowWriting.getRequestBody().flush();
              Thread.sleep(50);
            }
          });
    }
  }

  @Test
  void closeFromAnotherThreadCancelsCall() throws IOException {
    RpcCall<StringValue> call = client.open(server.getAddress(), CUSTOM, REQUEST, ONE_HOUR);
    server.register(
        CUSTOM,
        request -> {
          call.close();
          return request;
        });
    assertStatus(Status.DISCONNECTED, call::awaitResponse);
  }
}

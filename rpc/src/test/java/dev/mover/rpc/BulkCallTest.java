package dev.mover.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.StringValue;
import dev.mover.rpc.RpcException.Status;
import dev.mover.rpc.bulk.BulkBody;
import dev.mover.rpc.bulk.BulkCall;
import dev.mover.rpc.bulk.BulkResponse;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.connection.ConnectionPool;
import dev.mover.runtime.time.Conditions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The request of {@link #ECHO_BODY} is the size of the body, which that number also seeds. */
@Timeout(120)
class BulkCallTest extends RpcFixture {

  @BeforeEach
  void registerBulkMethod() {
    server.registerBulk(
        ECHO_BODY,
        (request, exchange) -> {
          byte[] content = createContent(Integer.parseInt(request.getValue()));
          try (BulkBody body = BulkBody.collectBytes(1024, output -> output.write(content))) {
            exchange.sendResponse(request, body, System.nanoTime());
          }
        });
  }

  @Test
  void pipelinesManyCallsOnFewConnections() throws IOException {
    List<Integer> sizes = new Random(1).ints(200, 0, 70_000).boxed().toList();
    try (FaultProxy proxy = new FaultProxy(server.getPort())) {
      List<BulkCall<StringValue>> calls =
          sizes.stream().map(size -> startCall(client, proxy.getAddress(), size)).toList();
      for (int index = 0; index < sizes.size(); index++) {
        assertContent(calls.get(index), sizes.get(index));
      }
      assertThat(proxy.getConnectionCount()).isBetween(1, 8);
    }
  }

  @Test
  void sequentialCallsShareOneConnection() throws IOException {
    try (FaultProxy proxy = new FaultProxy(server.getPort())) {
      for (int sizeBytes : new int[] {0, 1, 16_384, 16_385, 5_000_000, 7}) {
        assertContent(startCall(client, proxy.getAddress(), sizeBytes), sizeBytes);
      }
      assertThat(proxy.getConnectionCount()).isEqualTo(1);
    }
  }

  @Test
  void callsThatWaitForTheServerShareOneConnection() throws IOException, InterruptedException {
    int callCount = 40;
    CountDownLatch started = new CountDownLatch(callCount);
    server.registerBulk(
        CUSTOM,
        (_, _) -> {
          started.countDown();
          started.await();
          throw new RpcException(Status.CORRUPT, "injected failure");
        });
    try (FaultProxy proxy = new FaultProxy(server.getPort())) {
      for (int count = 0; count < callCount; count++) {
        var _ = client.startBulkCall(proxy.getAddress(), CUSTOM, REQUEST);
      }
      started.await();
      assertThat(proxy.getConnectionCount()).isEqualTo(1);
    }
  }

  @Test
  void slowCallHoldsUpNoOtherAndOutlastsTheSilenceTimeout() throws IOException {
    CountDownLatch release = new CountDownLatch(1);
    server.registerBulk(
        CUSTOM,
        (_, _) -> {
          release.await();
          throw new RpcException(Status.CORRUPT, "injected failure");
        });
    try (BulkCall<StringValue> slow = client.startBulkCall(server.getAddress(), CUSTOM, REQUEST)) {
      assertContent(startCall(client, server.getAddress(), 100), 100);
      assertThat(slow.pollResponse(ConnectionPool.SILENCE_TIMEOUT.multipliedBy(2))).isEmpty();
      release.countDown();
      assertStatus(Status.CORRUPT, () -> slow.pollResponse(TIMEOUT));
    }
  }

  @Test
  void closingACallCancelsItsHandlerAndKeepsTheStream() throws IOException {
    CountDownLatch started = new CountDownLatch(1);
    CountDownLatch cancelled = new CountDownLatch(1);
    server.registerBulk(
        CUSTOM,
        (_, exchange) -> {
          started.countDown();
          try {
            while (true) {
              exchange.checkNotCancelled();
              Thread.sleep(5);
            }
          } finally {
            cancelled.countDown();
          }
        });
    try (FaultProxy proxy = new FaultProxy(server.getPort())) {
      try (var _ = client.startBulkCall(proxy.getAddress(), CUSTOM, REQUEST)) {
        Uninterruptibles.awaitUninterruptibly(started);
      }
      Uninterruptibles.awaitUninterruptibly(cancelled);
      assertContent(startCall(client, proxy.getAddress(), 100), 100);
      assertThat(proxy.getConnectionCount()).isEqualTo(1);
    }
  }

  @Test
  void guardAndRegistryRefuseCalls() {
    assertStatus(
        Status.UNAVAILABLE,
        () -> client.startBulkCall(server.getAddress(), CUSTOM, REQUEST).pollResponse(TIMEOUT));
    server.setCallGuard(
        _ -> {
          throw new RpcException(Status.LOST, "fenced");
        });
    assertStatus(
        Status.LOST, () -> startCall(client, server.getAddress(), 1).pollResponse(TIMEOUT));
  }

  @Test
  void refusesAClientWithAnotherSecret() {
    try (RpcClient stranger = new RpcClient(ClusterSecret.generate(), getTlsContext(), Map.of())) {
      assertStatus(
          Status.UNREACHABLE,
          () -> startCall(stranger, server.getAddress(), 1).pollResponse(TIMEOUT));
    }
  }

  @Test
  void silentServerTimesOut() throws IOException {
    try (FaultProxy proxy = new FaultProxy(server.getPort())) {
      assertContent(startCall(client, proxy.getAddress(), 1), 1);
      proxy.freeze();
      assertStatus(
          Status.TIMEOUT, () -> startCall(client, proxy.getAddress(), 1).pollResponse(TIMEOUT));
    }
  }

  @Test
  void reconnectsAfterTheServerClosedItsConnections() throws IOException {
    assertContent(startCall(client, server.getAddress(), 1), 1);
    server.closeConnections();
    Conditions.waitUntil(() -> tryCall(server.getAddress()), Duration.ofSeconds(30));
    assertContent(startCall(client, server.getAddress(), 2), 2);
  }

  @Test
  void corruptByteNeverReachesTheCaller() throws IOException {
    for (long offset : new Random(2).longs(12, 0, 40_000).toArray()) {
      try (FaultProxy proxy = new FaultProxy(server.getPort(), FaultProxy.NO_CORRUPTION, offset)) {
        assertThat(tryCall(proxy.getAddress())).as("offset %d", offset).isFalse();
      }
    }
  }

  private boolean tryCall(String address) {
    try {
      assertContent(startCall(client, address, 50_000), 50_000);
      return true;
    } catch (RpcException e) {
      return false;
    }
  }

  private static BulkCall<StringValue> startCall(RpcClient caller, String address, int sizeBytes) {
    return caller.startBulkCall(address, ECHO_BODY, StringValue.of(String.valueOf(sizeBytes)));
  }

  private static void assertContent(BulkCall<StringValue> call, int sizeBytes) throws RpcException {
    try (call) {
      BulkResponse<StringValue> response = call.pollResponse(TIMEOUT).orElseThrow();
      try (BulkBody body = response.body()) {
        assertThat(response.header().getValue()).isEqualTo(String.valueOf(sizeBytes));
        assertThat(body.asByteBuffer()).isEqualTo(ByteBuffer.wrap(createContent(sizeBytes)));
      }
    }
  }

  private static byte[] createContent(int sizeBytes) {
    byte[] content = new byte[sizeBytes];
    new Random(sizeBytes).nextBytes(content);
    return content;
  }
}

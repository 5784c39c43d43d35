package dev.mover.storage.access;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mover.protocol.AccessResponse;
import dev.mover.protocol.WriteRequest;
import dev.mover.rpc.ClusterSecret;
import dev.mover.rpc.client.RpcCall;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.server.RpcServer;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.storage.spi.RetryableException;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** Runs a write whose steps take the given times on a simulated clock. */
final class WriteDeadlineTest {
  private static final long KNOWN_VERSION = 7;
  private static final WriteRequest STREAMED =
      WriteRequest.newBuilder().setTimeoutMillis(20_000).setAcceptsProgress(true).build();

  @Test
  void reportsOfProgressKeepALongValidationFromExpiring() throws IOException {
    List<AccessResponse> messages = sendWrite(STREAMED, 0, Collections.nCopies(30, 2000));
    assertThat(messages).hasSize(31);
    assertThat(messages.get(29).getWorkMillis()).isEqualTo(60_000);
    assertThat(messages.getLast().getStatus()).isEqualTo(AccessResponse.Status.OK);
  }

  @Test
  void reportOfProgressCarriesTheKnownVersion() throws IOException {
    assertThat(sendWrite(STREAMED, 0, List.of(2000)).getFirst().getKnownVersion())
        .isEqualTo(KNOWN_VERSION);
  }

  @Test
  void writeThatWasQueuedOrStalledPastTheTimeoutIsNotCommitted() throws IOException {
    assertThat(sendWrite(STREAMED, 19_600, List.of()))
        .extracting(AccessResponse::getStatus)
        .containsExactly(AccessResponse.Status.RETRY);
    assertThat(sendWrite(STREAMED, 0, List.of(2000, 25_000)).getLast().getStatus())
        .isEqualTo(AccessResponse.Status.RETRY);
  }

  @Test
  void slowMultiplexedWriteAsksForAStream() throws IOException {
    WriteRequest multiplexed = STREAMED.toBuilder().setAcceptsProgress(false).build();
    assertThat(sendWrite(multiplexed, 5000, List.of(500)).getFirst().getStatus())
        .isEqualTo(AccessResponse.Status.OK);
    assertThat(sendWrite(multiplexed, 0, List.of(500, 600)).getFirst().getNeedsStream()).isTrue();
  }

  @Test
  void gatewayOfAnEarlierReleaseGetsOnlyTheAnswer() throws IOException {
    assertThat(sendWrite(WriteRequest.getDefaultInstance(), 30_000, List.of(30_000)))
        .extracting(AccessResponse::getStatus)
        .containsExactly(AccessResponse.Status.OK);
  }

  private static List<AccessResponse> sendWrite(
      WriteRequest request, int queuedMillis, List<Integer> stepMillis) throws IOException {
    ClusterSecret secret = ClusterSecret.generate();
    try (RpcServer server = RpcServer.start("127.0.0.1:0", secret);
        RpcClient client = new RpcClient(secret)) {
      server.registerStreaming(
          StorageMethods.WRITE,
          (received, exchange) -> {
            AtomicLong clock = new AtomicLong(Duration.ofMillis(queuedMillis).toNanos());
            WriteDeadline deadline = new WriteDeadline(received, exchange, 0, clock::get);
            deadline.setKnownVersion(KNOWN_VERSION);
            var _ = ByteString.readFrom(deadline.openBody());
            AccessResponse.Status status = runSteps(deadline, clock, stepMillis);
            deadline.respond(AccessResponse.newBuilder().setStatus(status).build());
          });
      try (RpcCall<AccessResponse> call =
          client.open(server.getAddress(), StorageMethods.WRITE, request, Duration.ofMinutes(1))) {
        List<AccessResponse> messages = new ArrayList<>(List.of(call.awaitResponse()));
        InputStream body = call.getResponseBody();
        for (AccessResponse next; (next = AccessResponse.parseDelimitedFrom(body)) != null; ) {
          messages.add(next);
        }
        return messages;
      }
    }
  }

  private static AccessResponse.Status runSteps(
      WriteDeadline deadline, AtomicLong clock, List<Integer> stepMillis) throws IOException {
    try {
      for (int millis : stepMillis) {
        clock.addAndGet(Duration.ofMillis(millis).toNanos());
        deadline.reportProgress();
      }
    } catch (RetryableException e) {
      return AccessResponse.Status.RETRY;
    }
    return deadline.isExpired() ? AccessResponse.Status.RETRY : AccessResponse.Status.OK;
  }
}

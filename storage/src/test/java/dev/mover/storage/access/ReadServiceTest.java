package dev.mover.storage.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mover.protocol.AccessResponse;
import dev.mover.protocol.ReadRequest;
import dev.mover.rpc.ClusterSecret;
import dev.mover.rpc.client.RpcCall;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.server.RpcExchange;
import dev.mover.rpc.server.RpcServer;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.runtime.memory.MemoryReservation;
import dev.mover.storage.spi.RetryableException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Test;

class ReadServiceTest {

  /** Reads the timeout from the exchange, because its expiry would take minutes. */
  @Test
  void responseOutlastsTheFiveMinutesThatAGatewayWaitsForAClient() throws IOException {
    ClusterSecret secret = ClusterSecret.generate();
    CompletableFuture<RpcExchange<AccessResponse>> served = new CompletableFuture<>();
    try (RpcServer server = RpcServer.start("127.0.0.1:0", secret);
        RpcClient client = new RpcClient(secret)) {
      server.registerStreaming(
          StorageMethods.READ,
          (_, exchange) -> {
            new ReadService.ResponseBody<>(AccessResponse.getDefaultInstance(), exchange).write(1);
            served.complete(exchange);
          });
      try (RpcCall<AccessResponse> call =
          client.open(
              server.getAddress(),
              StorageMethods.READ,
              ReadRequest.getDefaultInstance(),
              Duration.ofMinutes(1))) {
        var _ = call.awaitResponse();

        assertThat(served.join())
            .extracting("inactivityTimeoutNanos", InstanceOfAssertFactories.LONG)
            .isGreaterThan(Duration.ofMinutes(5).toNanos());
      }
    }
  }

  @Test
  void requestThatIsKeptForAnotherMemberIsCharged() throws IOException {
    MemoryBudget budget = new MemoryBudget(32 << 20);
    try (MemoryReservation reservation =
        budget.getAccount(MemoryPool.FETCH_REQUESTS).tryReserve(0)) {
      assertThat(
              ReadService.readPrefix(new ByteArrayInputStream(new byte[1 << 20]), reservation)
                  .size())
          .isEqualTo(1 << 20);
      assertThat(budget.getUsedBytes(MemoryPool.FETCH_REQUESTS)).isGreaterThan(1_000_000);
      assertThatThrownBy(
              () ->
                  ReadService.readPrefix(new ByteArrayInputStream(new byte[16 << 20]), reservation))
          .isInstanceOf(RetryableException.class);
    }
  }
}

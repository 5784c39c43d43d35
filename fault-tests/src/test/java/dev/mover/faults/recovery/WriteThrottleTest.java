package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import dev.mover.faults.fixture.QemuIo;
import dev.mover.protocol.namespace.Copies;
import dev.mover.runtime.concurrent.PeriodicTask;
import dev.mover.storage.peer.GetChangesRequest;
import dev.mover.storage.peer.PeerMethods;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Limits the writers of a held move's source, as its destination would. Load can only lengthen a
 * write, so an upper bound must hold for one attempt, and a lower bound for each.
 */
final class WriteThrottleTest extends RecoveryTestBase {
  private static final Duration MAX_DELAY = Duration.ofSeconds(2);
  private static final int CHAIN_LENGTH = 4;

  @Test
  void overlappingWritesAreDelayedOnceAndOnlyDuringTheMove() throws IOException {
    TestVolume volume = (TestVolume) createResource(TestResource.Kind.VOLUME, source, 4096);
    JsonNode created = gateway.getJson("/volumes/show?name=" + volume.getName());
    long epoch = created.get("epoch").asLong();
    GetChangesRequest limit =
        GetChangesRequest.newBuilder()
            .setCopy(Copies.createId(created.get("id").asText(), epoch))
            .setMoveEpoch(epoch + 1)
            .setBaseVersion(-1)
            .setWriterLimitBytesPerSecond(1)
            .build();
    QemuIo client = new QemuIo(volume.getUri().toString());
    String movePath = holdMove(volume);

    try (var _ = PeriodicTask.start("limit", Duration.ofMillis(200), () -> sendLimit(limit))) {
      waitUntil(
          "the chain of writes takes less than a delay for each but one",
          () -> {
            sendLimit(limit);
            Duration elapsed = writeChain(client);
            assertThat(elapsed).isGreaterThanOrEqualTo(MAX_DELAY);
            return elapsed.compareTo(MAX_DELAY.multipliedBy(CHAIN_LENGTH - 1)) < 0;
          });
    }

    gateway.postJson(movePath + "/cancel", Map.of());
    waitUntil("writes are not delayed", () -> writeChain(client).compareTo(MAX_DELAY) < 0);
    client.runCommands("read -P 7 0 1M");
  }

  private void sendLimit(GetChangesRequest request) throws IOException {
    String leader = cluster.getGroupStatus(source.awaitLeader()).getNode().getAddress();
    var _ =
        cluster
            .getRpcClient()
            .call(leader, PeerMethods.GET_CHANGES, request, Duration.ofSeconds(30));
  }

  /** Returns the duration of concurrent writes to one range, which the gateway sends in turn. */
  private static Duration writeChain(QemuIo client) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    client.runCommands(
        IntStream.rangeClosed(0, CHAIN_LENGTH)
            .mapToObj(index -> index < CHAIN_LENGTH ? "aio_write -P 7 0 1M" : "aio_flush")
            .toArray(String[]::new));
    return stopwatch.elapsed();
  }
}

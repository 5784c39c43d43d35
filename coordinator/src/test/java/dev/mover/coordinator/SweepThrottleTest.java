package dev.mover.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SweepThrottleTest {
  @ParameterizedTest
  @CsvSource({"7, 2", "8, 1"})
  void lookupsOverlapUnlessManyMovesAreOpen(int moveCountPerNamespace, int expectedStartCount)
      throws Exception {
    NamespaceStatus status =
        NamespaceStatus.newBuilder()
            .setRecord(NamespaceRecord.newBuilder().setInboundMoveCount(moveCountPerNamespace))
            .build();
    SweepThrottle throttle = new SweepThrottle(() -> List.of(status, status));
    AtomicInteger startCount = new AtomicInteger();
    CompletableFuture<String> answer = new CompletableFuture<>();
    SweepThrottle.Lookup<String> lookup =
        () -> {
          startCount.incrementAndGet();
          return answer.join();
        };

    FutureTask<String> first = startLookup(throttle, lookup);
    FutureTask<String> second = startLookup(throttle, lookup);

    assertThat(startCount).hasValue(expectedStartCount);
    answer.complete("page");
    assertThat(List.of(first.get(), second.get())).containsExactly("page", "page");
  }

  /** Returns once the lookup waits, for its answer or for its turn. */
  private static FutureTask<String> startLookup(
      SweepThrottle throttle, SweepThrottle.Lookup<String> lookup) throws InterruptedException {
    FutureTask<String> task = new FutureTask<>(() -> throttle.runLookup(lookup));
    Thread thread = Thread.ofPlatform().daemon().start(task);
    while (thread.getState() != Thread.State.WAITING && thread.isAlive()) {
      Thread.sleep(1);
    }
    return task;
  }
}

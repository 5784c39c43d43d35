package dev.mover.runtime.concurrent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class RequestBatcherTest {
  @Test
  void eachRequestIsSentOnceAndGetsItsOwnResponseWhileACallHangs() throws Exception {
    CompletableFuture<Void> started = new CompletableFuture<>();
    CompletableFuture<Void> released = new CompletableFuture<>();
    Queue<List<Integer>> batches = new ConcurrentLinkedQueue<>();
    RequestBatcher<Integer, Integer> batcher =
        new RequestBatcher<>(
            requests -> {
              if (requests.contains(-1)) {
                started.complete(null);
                released.join();
              } else {
                batches.add(requests);
              }
              return requests.stream().map(request -> request * 2).toList();
            },
            Duration.ofMillis(50),
            8);
    FutureTask<Integer> blocked = new FutureTask<>(() -> batcher.sendRequest(-1));
    Thread.startVirtualThread(blocked);
    started.join();

    List<Integer> requests = IntStream.range(0, 500).boxed().toList();
    ParallelTasks.runAll(
        requests, 32, request -> assertThat(batcher.sendRequest(request)).isEqualTo(request * 2));
    released.complete(null);

    assertThat(blocked.get()).isEqualTo(-2);
    assertThat(batches.stream().flatMap(List::stream).sorted()).isEqualTo(requests);
    assertThat(batches).hasSizeLessThan(requests.size()).allMatch(batch -> batch.size() <= 8);
  }

  @Test
  void throwsTheFailureOfTheCall() {
    IOException failure = new IOException("unreachable");
    RequestBatcher<Integer, Integer> batcher =
        new RequestBatcher<>(
            _ -> {
              throw failure;
            },
            Duration.ZERO,
            8);
    assertThatThrownBy(() -> batcher.sendRequest(1)).isSameAs(failure);
  }
}

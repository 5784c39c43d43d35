package dev.mover.runtime.concurrent;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class PeriodicTaskTest {
  @Test
  void closeAllStopsEveryTaskBeforeItWaitsForOne() {
    Duration timeout = Duration.ofDays(1);
    CompletableFuture<Thread> idleThread = new CompletableFuture<>();
    CompletableFuture<Boolean> hasIdleTaskEnded = new CompletableFuture<>();
    Semaphore starts = new Semaphore(0);
    PeriodicTask idle =
        PeriodicTask.start("idle", timeout, () -> idleThread.complete(Thread.currentThread()));
    PeriodicTask blocked =
        PeriodicTask.start(
            "blocked",
            timeout,
            () -> {
              Thread thread = idleThread.join();
              starts.release();
              hasIdleTaskEnded.complete(thread.join(Duration.ofMinutes(1)));
            });
    starts.acquireUninterruptibly();

    PeriodicTask.closeAll(List.of(blocked, idle), timeout);

    assertThat(hasIdleTaskEnded).isCompletedWithValue(true);
  }

  @Test
  void triggerRunsTheActionAgainAfterAFailure() throws InterruptedException {
    Semaphore runs = new Semaphore(0);
    try (PeriodicTask task =
        PeriodicTask.start(
            "test",
            Duration.ofDays(1),
            () -> {
              runs.release();
              throw new IOException("injected");
            })) {
      assertThat(runs.tryAcquire(1, TimeUnit.MINUTES)).isTrue();
      task.trigger();
      assertThat(runs.tryAcquire(1, TimeUnit.MINUTES)).isTrue();
    }
  }
}

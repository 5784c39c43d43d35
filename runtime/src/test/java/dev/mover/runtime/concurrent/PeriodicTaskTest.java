package dev.mover.runtime.concurrent;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.StdErr;
import org.junitpioneer.jupiter.StdIo;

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
  @StdIo
  void repeatedFailureToCreateATemporaryFileIsLoggedOnce(StdErr log, @TempDir Path directory) {
    Semaphore runs = new Semaphore(0);
    try (PeriodicTask _ =
        PeriodicTask.start(
            "temporary-file",
            Duration.ofMillis(1),
            () -> {
              runs.release();
              DurableFiles.replace(directory.resolve("missing/file"), new byte[0]);
            })) {
      runs.acquireUninterruptibly(4);
    }

    assertThat(log.capturedString()).containsOnlyOnce("Task temporary-file failed");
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

package dev.mover.runtime.concurrent;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class PeriodicTaskTest {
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

package dev.mover.storage.reclaim;

import static com.google.common.util.concurrent.Uninterruptibles.awaitUninterruptibly;
import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.concurrent.ProgressMonitor;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class DiskTasksTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final DiskTasks tasks = new DiskTasks(TIMEOUT, 1);
  private final CountDownLatch release = new CountDownLatch(1);

  @AfterEach
  void releaseTasks() {
    release.countDown();
  }

  @Test
  void hungTaskFailsItselfAndLaterTasksWithItsKeyOnly() throws IOException {
    assertThatIOException()
        .isThrownBy(() -> tasks.startTask("hung", this::awaitRelease).awaitResult())
        .withMessageContaining("no progress for 1 s");

    assertThatIOException()
        .isThrownBy(() -> tasks.startTask("hung", () -> true).awaitResult())
        .withMessageContaining("still hangs");
    assertThat(tasks.startTask("other", () -> true).awaitResult()).isTrue();
  }

  @Test
  void taskThatIsQueuedBehindAHungOneFails() {
    var _ = tasks.queueSmallTask("hung", this::awaitRelease);

    assertThatIOException()
        .isThrownBy(() -> tasks.queueSmallTask("queued", () -> true).awaitResult())
        .withMessageContaining("no progress");
  }

  @Test
  void waitOfASubtaskIsNoStall() throws IOException {
    DiskTasks.Task<Boolean> task =
        tasks.startTask(
            "waiting",
            () -> {
              ParallelTasks.runAll(
                  List.of(TIMEOUT.multipliedBy(2)).iterator(),
                  1,
                  duration -> {
                    try (var _ = ProgressMonitor.beginWait()) {
                      sleepUninterruptibly(duration);
                    }
                  });
              return true;
            });

    assertThat(task.awaitResult()).isTrue();
  }

  @Test
  void timeoutDoublesOnceAnAbandonedTaskEnds() {
    assertThatIOException()
        .isThrownBy(() -> tasks.queueSmallTask("slow", this::awaitRelease).awaitResult());
    release.countDown();
    CountDownLatch secondRelease = new CountDownLatch(1);

    // The only thread starts this task after it has ended the first.
    DiskTasks.Task<Boolean> second =
        tasks.queueSmallTask(
            "second",
            () -> {
              awaitUninterruptibly(secondRelease);
              return true;
            });

    assertThatIOException().isThrownBy(second::awaitResult).withMessageContaining("for 2 s");
    secondRelease.countDown();
  }

  private boolean awaitRelease() {
    awaitUninterruptibly(release);
    return true;
  }
}

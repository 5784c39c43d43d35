package dev.mover.runtime.concurrent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.mover.runtime.background.BackgroundScheduler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class TimeSlicesTest {
  private static final long SHORT_NANOS = TimeSlices.SHORT_SLICE.toNanos();

  @BeforeEach
  void shortenSlices() throws IOException {
    assumeTrue(findSliceNanos().isPresent(), "the kernel has no slice for each thread");
    TimeSlices.shortenAllSlices();
  }

  @Test
  void workerHasALongerSliceFromItsFirstAdmissionUntilItsTaskEnds() throws Exception {
    try (ExecutorService executor = WorkerThreads.createBoundedExecutor("test", 1)) {
      assertThat(executor.submit(TimeSlicesTest::readSliceNanos).get()).isEqualTo(SHORT_NANOS);
      assertThat(executor.submit(TimeSlicesTest::readSliceAfterAdmission).get())
          .isGreaterThan(SHORT_NANOS);
      assertThat(executor.submit(TimeSlicesTest::readSliceNanos).get()).isEqualTo(SHORT_NANOS);
    }
  }

  @Test
  void workerThatBackgroundWorkStartsHasTheShortSlice() throws Exception {
    try (ExecutorService outer = WorkerThreads.createBoundedExecutor("outer", 1);
        ExecutorService inner = WorkerThreads.createBoundedExecutor("inner", 1)) {
      long sliceNanos =
          outer
              .submit(
                  () -> {
                    TimeSlices.beginBackgroundWork();
                    return inner.submit(TimeSlicesTest::readSliceNanos).get();
                  })
              .get();

      assertThat(sliceNanos).isEqualTo(SHORT_NANOS);
    }
  }

  @Test
  void threadOutsideThePoolsKeepsTheShortSlice() throws Exception {
    FutureTask<Long> task = new FutureTask<>(TimeSlicesTest::readSliceAfterAdmission);
    Thread.ofPlatform().start(task);

    assertThat(task.get()).isEqualTo(SHORT_NANOS);
  }

  private static long readSliceAfterAdmission() throws IOException {
    return BackgroundScheduler.PROCESS.runMetadataRead(TimeSlicesTest::readSliceNanos);
  }

  private static long readSliceNanos() throws IOException {
    return findSliceNanos().orElseThrow();
  }

  private static Optional<Long> findSliceNanos() throws IOException {
    Path file = Path.of("/proc/thread-self/sched");
    return Files.notExists(file)
        ? Optional.empty()
        : Files.readAllLines(file).stream()
            .filter(line -> line.startsWith("se.slice"))
            .map(line -> Long.parseLong(line.substring(line.indexOf(':') + 1).strip()))
            .findFirst();
  }
}

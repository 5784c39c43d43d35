package dev.mover.runtime.concurrent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.mover.runtime.background.BackgroundScheduler;
import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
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

  @Test
  void optimizingCompilerYieldsTheProcessors() throws IOException {
    List<Integer> compilerNiceValues = new ArrayList<>();
    for (Path thread : MoreFiles.listFiles(Path.of("/proc/self/task"))) {
      try {
        if (Files.readString(thread.resolve("comm")).startsWith("C2 CompilerThre")) {
          compilerNiceValues.add(readNiceValue(thread));
        }
      } catch (NoSuchFileException _) {
        // The thread has exited.
      }
    }
    assumeTrue(!compilerNiceValues.isEmpty(), "the JVM has no optimizing compiler");

    assertThat(compilerNiceValues).contains(TimeSlices.COMPILER_NICE_VALUE);
  }

  private static int readNiceValue(Path thread) throws IOException {
    String status = Files.readString(thread.resolve("stat"));
    return Integer.parseInt(
        Splitter.on(' ').splitToList(status.substring(status.lastIndexOf(')') + 2)).get(16));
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

package dev.mover.runtime.concurrent;

import dev.mover.runtime.file.SystemCalls;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Lets the threads that serve clients preempt those that do background work. Since Linux 6.12, a
 * thread that wakes up runs before those with a longer time slice; older kernels ignore the slice.
 *
 * <p>Unlike a nice value, a slice needs no privilege in either direction, and leaves each thread
 * its share of the processors, so one that holds a lock is never starved. See
 * journal/client-latency.md.
 */
public final class TimeSlices {
  static final Duration SHORT_SLICE = Duration.ofNanos(500_000);

  /** Selects the kernel's default, which is up to 3 ms. */
  private static final Duration DEFAULT_SLICE = Duration.ZERO;

  /** About a ninth of a thread's weight. A safepoint may have to wait for the compiler. */
  static final int COMPILER_NICE_VALUE = 10;

  private static final int CURRENT_THREAD_ID = 0;

  private static final ThreadLocal<Boolean> IS_WORKER = ThreadLocal.withInitial(() -> false);

  /** A new thread has its creator's slice, which may be either. */
  private static final ThreadLocal<Boolean> HAS_SHORT_SLICE = ThreadLocal.withInitial(() -> false);

  private static volatile boolean isEnabled;

  private TimeSlices() {}

  /**
   * Gives a short slice to all present and future threads, except for the first-tier compiler's.
   * The optimizing compiler's present threads also yield the processors to all others.
   */
  public static void shortenAllSlices() throws IOException {
    isEnabled = true;
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        try {
          String name = Files.readString(thread.resolve("comm"));
          int threadId = Integer.parseInt(String.valueOf(thread.getFileName()));
          if (name.startsWith("C2 CompilerThre")) {
            var _ = SystemCalls.setNiceValue(threadId, COMPILER_NICE_VALUE, SHORT_SLICE.toNanos());
          } else if (!name.startsWith("C1 CompilerThre")) {
            setSlice(threadId, SHORT_SLICE);
          }
        } catch (NoSuchFileException _) {
          // The thread has exited.
        }
      }
    }
  }

  /**
   * Gives the default slice to the current task of {@link WorkerThreads}, until it ends or calls
   * {@link #endBackgroundWork}. Has no effect on other threads, which may also serve clients.
   */
  public static void beginBackgroundWork() {
    if (isEnabled && IS_WORKER.get() && HAS_SHORT_SLICE.get()) {
      setSlice(CURRENT_THREAD_ID, DEFAULT_SLICE);
      HAS_SHORT_SLICE.set(false);
    }
  }

  public static void endBackgroundWork() {
    if (isEnabled && IS_WORKER.get() && !HAS_SHORT_SLICE.get()) {
      setSlice(CURRENT_THREAD_ID, SHORT_SLICE);
      HAS_SHORT_SLICE.set(true);
    }
  }

  /** Runs on a pooled thread before each task. */
  static void prepareWorker() {
    IS_WORKER.set(true);
    endBackgroundWork();
  }

  /** A failure, as under a seccomp filter, only leaves the thread its slice. */
  private static void setSlice(int threadId, Duration slice) {
    var _ = SystemCalls.setTimeSlice(threadId, slice.toNanos());
  }
}

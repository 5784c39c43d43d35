package dev.mover.runtime.background;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The time that a thread has spent on a processor, and runnable in the kernel's run queue. A
 * virtual thread has the times of its current carrier.
 *
 * @param dispatchCount how often it has left the run queue for a processor
 * @param carrierId identifies that carrier, and is empty for a platform thread
 */
record ThreadTimes(long cpuNanos, long runQueueNanos, long dispatchCount, String carrierId) {
  private static final Path THREAD_DIRECTORY = Path.of("/proc/thread-self");
  private static final int MAX_FILE_BYTES = 64;

  ThreadTimes(long cpuNanos, long runQueueNanos) {
    this(cpuNanos, runQueueNanos, 0, "");
  }

  /** Returns zeros if the kernel keeps no scheduler statistics. */
  static ThreadTimes readCurrentThread() {
    // Not a channel, which fails in an interrupted thread.
    try (InputStream input = new FileInputStream(THREAD_DIRECTORY + "/schedstat")) {
      String[] fields = new String(input.readNBytes(MAX_FILE_BYTES), US_ASCII).split(" ", 3);
      boolean hasCarrier = Thread.currentThread().isVirtual();
      return new ThreadTimes(
          Long.parseLong(fields[0]),
          Long.parseLong(fields[1]),
          Long.parseLong(fields[2].strip()),
          hasCarrier ? Files.readSymbolicLink(THREAD_DIRECTORY).toString() : "");
    } catch (IOException e) {
      return new ThreadTimes(0, 0);
    }
  }

  ThreadTimes minus(ThreadTimes earlier) {
    return new ThreadTimes(
        cpuNanos - earlier.cpuNanos,
        runQueueNanos - earlier.runQueueNanos,
        dispatchCount - earlier.dispatchCount,
        "");
  }

  /**
   * Reduces the times and the count in proportion, so that the CPU time is at most {@code
   * maxCpuNanos}.
   */
  ThreadTimes limitCpuTime(long maxCpuNanos) {
    return cpuNanos <= maxCpuNanos
        ? this
        : new ThreadTimes(
            maxCpuNanos,
            (long) ((double) runQueueNanos * maxCpuNanos / cpuNanos),
            Math.ceilDiv(dispatchCount * maxCpuNanos, cpuNanos),
            "");
  }
}

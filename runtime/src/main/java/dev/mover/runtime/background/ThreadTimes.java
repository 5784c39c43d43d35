package dev.mover.runtime.background;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;

/** The time that a thread has spent on a processor, and runnable in the kernel's run queue. */
record ThreadTimes(long cpuNanos, long runQueueNanos) {
  private static final int MAX_FILE_BYTES = 64;

  /** Returns zeros if the kernel keeps no scheduler statistics. */
  static ThreadTimes readCurrentThread() {
    // Not a channel, which fails in an interrupted thread.
    try (InputStream input = new FileInputStream("/proc/thread-self/schedstat")) {
      String[] fields = new String(input.readNBytes(MAX_FILE_BYTES), US_ASCII).split(" ", 3);
      return new ThreadTimes(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
    } catch (IOException e) {
      return new ThreadTimes(0, 0);
    }
  }

  ThreadTimes minus(ThreadTimes earlier) {
    return new ThreadTimes(cpuNanos - earlier.cpuNanos, runQueueNanos - earlier.runQueueNanos);
  }
}

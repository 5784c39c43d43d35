package dev.mover.runtime.background;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Estimates the wait for a processor from the number of the host's runnable threads. Not
 * thread-safe.
 *
 * <p>The lateness of a timed wake-up does not measure that wait: the kernel prefers a thread that
 * has slept, and a hypervisor delays wake-ups on idle processors too.
 */
public final class RunQueue {
  /** The assumed wait when each processor has one queued thread. */
  private static final Duration DELAY_PER_THREAD = Duration.ofMillis(4);

  /** Clients' requests make threads runnable in bursts, so single samples vary widely. */
  private static final int SMOOTHING_SAMPLE_COUNT = 16;

  private static final Splitter FIELD_SPLITTER = Splitter.onPattern("[ /]");

  private final Path procDirectory;
  private long processorCount;
  private long delayNanos;

  public RunQueue(Path procDirectory) {
    this.procDirectory = procDirectory;
  }

  /** Takes a sample, and returns the moving average of the delay. */
  public long sampleDelayNanos() throws IOException {
    if (processorCount == 0) {
      // Like loadavg, and unlike Runtime.availableProcessors, this ignores a container's limits.
      processorCount =
          Files.readAllLines(procDirectory.resolve("stat")).stream()
              .filter(line -> line.matches("cpu\\d.*"))
              .count();
    }
    // The fourth field is RUNNABLE/TOTAL, and counts the calling thread.
    String loadAverage = Files.readString(procDirectory.resolve("loadavg"));
    long runnableCount = Long.parseLong(FIELD_SPLITTER.splitToList(loadAverage).get(3));
    long queuedCount = Math.max(0, runnableCount - 1 - processorCount);
    long sampleNanos = DELAY_PER_THREAD.toNanos() * queuedCount / processorCount;
    delayNanos += (sampleNanos - delayNanos) / SMOOTHING_SAMPLE_COUNT;
    return delayNanos;
  }
}

package dev.mover.runtime.background;

import java.time.Duration;
import java.util.Arrays;

/**
 * Separates a resource's queue from the noise in its probes. Paced work changes a queue gradually,
 * and the queue delays every probe. Thread scheduling and other tenants of a host delay single
 * probes, by amounts that vary from one to the next. Not thread-safe.
 */
final class DelayFilter {
  /** More than the probes that can be outstanding during one pause of this process. */
  private static final int SAMPLE_COUNT = 4;

  private static final int JITTER_SAMPLE_COUNT = 32;
  private static final long MAX_DIFFERENCE_NANOS = Duration.ofMillis(15).toNanos();

  private final long[] samplesNanos = new long[SAMPLE_COUNT];
  private int newestIndex;
  private long jitterNanos;

  void addSample(long delayNanos) {
    long differenceNanos =
        Math.min(Math.abs(delayNanos - samplesNanos[newestIndex]), MAX_DIFFERENCE_NANOS);
    jitterNanos += (differenceNanos - jitterNanos) / JITTER_SAMPLE_COUNT;
    newestIndex = (newestIndex + 1) % SAMPLE_COUNT;
    samplesNanos[newestIndex] = delayNanos;
  }

  long getQueueingDelayNanos() {
    return Arrays.stream(samplesNanos).min().orElseThrow();
  }

  /** Returns the recent mean difference between consecutive samples, as in RFC 3550. */
  long getJitterNanos() {
    return jitterNanos;
  }
}

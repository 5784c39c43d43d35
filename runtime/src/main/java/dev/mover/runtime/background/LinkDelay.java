package dev.mover.runtime.background;

import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.DoubleSupplier;

/**
 * Separates a link's queue from the noise in its round trips. Paced work changes a queue gradually,
 * and the queue delays every probe. Thread scheduling and other tenants of a host delay single
 * probes, by amounts that vary from one to the next.
 */
public final class LinkDelay implements DelaySignal {
  private static final double MIN_TARGET_SECONDS = 0.001;

  /** More than the probes that can be outstanding during one pause of this process. */
  private static final int SAMPLE_COUNT = 4;

  private static final int JITTER_SAMPLE_COUNT = 32;
  private static final long MAX_DIFFERENCE_NANOS = Duration.ofMillis(15).toNanos();

  /** An echo waits for a processor about this often, and some waits are far above their mean. */
  private static final int RUN_QUEUE_FACTOR = 8;

  private static final double MAX_PROCESSOR_DELAY_SECONDS = 0.04;

  private final DoubleSupplier runQueueSeconds;
  private final long[] samplesNanos = new long[SAMPLE_COUNT];
  private int newestIndex;

  /** The recent mean difference between consecutive samples, as in RFC 3550. */
  private long jitterNanos;

  private long previousQueueNanos;
  private boolean hasSample;
  private boolean hasOverdueProbes;

  /** {@code runQueueSeconds} returns how long a thread of this host now waits for a processor. */
  LinkDelay(DoubleSupplier runQueueSeconds) {
    this.runQueueSeconds = runQueueSeconds;
  }

  /** Takes one round trip's time above its {@link BaseDelay}. */
  public synchronized void addSample(long delayNanos) {
    long differenceNanos =
        Math.min(Math.abs(delayNanos - samplesNanos[newestIndex]), MAX_DIFFERENCE_NANOS);
    jitterNanos += (differenceNanos - jitterNanos) / JITTER_SAMPLE_COUNT;
    newestIndex = (newestIndex + 1) % SAMPLE_COUNT;
    samplesNanos[newestIndex] = delayNanos;
    hasSample = true;
  }

  /** Takes the fact that every probe is unanswered. */
  public synchronized void recordOverdueProbes() {
    hasOverdueProbes = true;
  }

  public synchronized long getQueueNanos() {
    return Arrays.stream(samplesNanos).min().orElseThrow();
  }

  /** Returns whether the latest round trip was long enough to have passed through a queue. */
  public synchronized boolean hasQueue() {
    return samplesNanos[newestIndex] / 1e9 > computeTargetSeconds();
  }

  @Override
  public double getPendingSeconds(long nowNanos) {
    return Math.max(0, getQueueNanos() / 1e9 - computeProcessorDelaySeconds());
  }

  @Override
  public synchronized Optional<Delay> finishInterval(double seconds, long nowNanos) {
    boolean isUnknown = !hasSample && hasOverdueProbes;
    if (!hasSample && !hasOverdueProbes) {
      Arrays.fill(samplesNanos, 0);
    }
    hasSample = false;
    hasOverdueProbes = false;
    if (isUnknown) {
      return Optional.empty();
    }
    long queueNanos = getQueueNanos();
    long growthNanos = Math.max(0, queueNanos - previousQueueNanos);
    previousQueueNanos = queueNanos;
    return Optional.of(new Delay(queueNanos / 1e9, computeTargetSeconds(), growthNanos / 1e9));
  }

  private double computeTargetSeconds() {
    return MIN_TARGET_SECONDS + jitterNanos / 1e9 + computeProcessorDelaySeconds();
  }

  /**
   * Returns the part of a round trip that busy processors explain, without any queue on the link.
   */
  private double computeProcessorDelaySeconds() {
    return Math.min(RUN_QUEUE_FACTOR * runQueueSeconds.getAsDouble(), MAX_PROCESSOR_DELAY_SECONDS);
  }
}

package dev.mover.runtime.background;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rate at which background work keeps a resource's queueing delay at a target, as LEDBAT
 * (RFC 6817) does with a window. Not thread-safe.
 *
 * <p>The estimate of the spare capacity integrates the delay's distance from the target. The rate
 * is that estimate, less a term that drains an existing queue. The longer there has been no queue
 * at all, the faster the estimate grows.
 */
final class RateController {
  /** A queue above the target is drained within about this time. */
  private static final double DRAIN_SECONDS = 0.04;

  /** Twice the square of {@link #DRAIN_SECONDS}, which makes the loop settle without ringing. */
  private static final double INTEGRATION_SQUARE_SECONDS = 0.0032;

  /** A burst of clients' traffic causes long delays, which say little about the capacity. */
  private static final double MAX_INTEGRATED_ERROR_SECONDS = 0.01;

  private static final double MIN_RATE_FRACTION = 0.1;

  /** Growth is twice as fast after this time without a queue, and then rises quadratically. */
  private static final double ACCELERATION_SECONDS = 0.25;

  /** The estimate doubles in 150 ms at most. */
  private static final double MAX_GROWTH_PER_SECOND = 4.6;

  private static final double MAX_STEP_SECONDS = 0.02;
  private static final long SAMPLE_EXPIRY_NANOS = Duration.ofMillis(500).toNanos();

  private static final long GROWTH_SUSPENSION_NANOS = Duration.ofMillis(50).toNanos();

  /** The time constant of {@link #usedBytesPerSecond}. */
  private static final double USAGE_SECONDS = 0.05;

  /** A rate that is mostly unused has not been shown to fit, so it does not rise. */
  private static final double MIN_USED_FRACTION = 0.3;

  /** Four busy threads must not raise the rate to thirteen processors, which a burst would use. */
  private static final double MIN_USED_PROCESSOR_FRACTION = 0.6;

  /** What a controller meters. */
  enum Resource {
    DISK,
    /** Its rate keeps a {@link Headroom}. */
    UPLINK,
    /** The kernel measures its delays exactly, so their jitter is a queue and not noise. */
    PROCESSORS
  }

  private final Resource resource;
  private final DelayFilter delays = new DelayFilter();
  private final @Nullable Headroom headroom;
  private final double minTargetSeconds;
  private final double minBytesPerSecond;
  private double capacityBytesPerSecond;
  private double queueFreeSeconds = 1;
  private double usedBytesPerSecond;
  private long growthResumptionNanos;
  private long sampleNanos;
  private long updateNanos;

  /** The rate never falls below a quarter of {@code initialBytesPerSecond}. */
  RateController(Duration target, long initialBytesPerSecond, Resource resource, long nowNanos) {
    this.resource = resource;
    headroom = resource == Resource.UPLINK ? new Headroom() : null;
    growthResumptionNanos = nowNanos;
    minTargetSeconds = target.toNanos() / 1e9;
    capacityBytesPerSecond = (double) initialBytesPerSecond;
    minBytesPerSecond = initialBytesPerSecond / 4.0;
    updateNanos = nowNanos;
  }

  void recordDelay(long delayNanos, long nowNanos) {
    delays.addSample(delayNanos);
    sampleNanos = nowNanos;
    growthResumptionNanos = nowNanos;
  }

  /** Keeps the rate from rising for a short time, or until the next sample. */
  void suspendGrowth(long nowNanos) {
    growthResumptionNanos = nowNanos + GROWTH_SUSPENSION_NANOS;
  }

  long getDelayNanos(long nowNanos) {
    return nowNanos - sampleNanos < SAMPLE_EXPIRY_NANOS ? delays.getQueueingDelayNanos() : 0;
  }

  /** Counts {@code grantedBytes} as used, and returns the rate in bytes per second. */
  double updateRate(long grantedBytes, long nowNanos) {
    usedBytesPerSecond =
        usedBytesPerSecond * Math.exp((updateNanos - nowNanos) / 1e9 / USAGE_SECONDS)
            + grantedBytes / USAGE_SECONDS;
    // A queue that is shorter than the jitter can be neither measured nor noticed.
    double targetSeconds =
        minTargetSeconds + (resource == Resource.PROCESSORS ? 0 : delays.getJitterNanos() / 1e9);
    double elapsedSeconds = (nowNanos - updateNanos) / 1e9;
    double stepSeconds = Math.min(elapsedSeconds, MAX_STEP_SECONDS);
    updateNanos = nowNanos;
    double errorSeconds = getDelayNanos(nowNanos) / 1e9 - targetSeconds;
    queueFreeSeconds = errorSeconds < -targetSeconds / 2 ? queueFreeSeconds + stepSeconds : 0;
    double growth = computeGrowth(errorSeconds);
    double minUsedFraction =
        resource == Resource.PROCESSORS ? MIN_USED_PROCESSOR_FRACTION : MIN_USED_FRACTION;
    if (growth < 0
        || (nowNanos - growthResumptionNanos >= 0
            && usedBytesPerSecond > minUsedFraction * capacityBytesPerSecond)) {
      capacityBytesPerSecond =
          Math.max(capacityBytesPerSecond * Math.exp(growth * stepSeconds), minBytesPerSecond);
    }
    if (headroom != null) {
      boolean wasHolding = headroom.isHolding();
      double limitBytesPerSecond =
          headroom.updateLimit(
              grantedBytes,
              elapsedSeconds,
              capacityBytesPerSecond,
              /* hasQueue= */ queueFreeSeconds == 0);
      if (capacityBytesPerSecond > limitBytesPerSecond) {
        capacityBytesPerSecond = Math.max(limitBytesPerSecond, minBytesPerSecond);
        // The next probe begins without acceleration.
        queueFreeSeconds = 0;
      } else if (wasHolding && !headroom.isHolding()) {
        capacityBytesPerSecond /= Headroom.HELD_FRACTION;
      }
    }
    return Math.max(
        capacityBytesPerSecond * Math.clamp(1 - errorSeconds / DRAIN_SECONDS, MIN_RATE_FRACTION, 1),
        minBytesPerSecond);
  }

  /** Returns the estimate's relative change per second. */
  private double computeGrowth(double errorSeconds) {
    if (headroom != null && headroom.isHolding() && queueFreeSeconds > 0) {
      // The held rate is known to fit, so a reduction that noise has caused is soon undone.
      return MAX_GROWTH_PER_SECOND / 2;
    }
    double acceleration = 1 + Math.pow(queueFreeSeconds / ACCELERATION_SECONDS, 2);
    return Math.min(
        -Math.min(errorSeconds, MAX_INTEGRATED_ERROR_SECONDS)
            / INTEGRATION_SQUARE_SECONDS
            * acceleration,
        MAX_GROWTH_PER_SECOND);
  }
}

package dev.mover.runtime.background;

import com.google.common.collect.ImmutableList;
import com.google.errorprone.annotations.Immutable;
import java.time.Duration;

/** What an {@link AdmissionController} assumes about a kind of resource before measuring it. */
enum ResourceProfile {
  /**
   * The reads or the writes of a device, in bytes and in operations. The interval is the period of
   * common token buckets.
   */
  DISK(
      Duration.ofMillis(100),
      Duration.ofMillis(10),
      0.9,
      new Rates(128 << 20, 8 << 20),
      new Rates(2000, 100)),

  /** In bytes. A link's queue is not bounded by the work in flight, so it needs short intervals. */
  UPLINK(Duration.ofMillis(50), Duration.ofMillis(4), 0.93, new Rates(16 << 20, 4 << 20)),

  /** In nanoseconds of CPU time. */
  PROCESSORS(
      Duration.ofMillis(100),
      Duration.ofMillis(10),
      0.9,
      new Rates(
          1e9 * Runtime.getRuntime().availableProcessors(),
          1e9 * Math.max(0.5, Runtime.getRuntime().availableProcessors() / 8.0)));

  /**
   * One dimension's use per second.
   *
   * @param minRate what background work may use whatever the clients do
   */
  @Immutable
  record Rates(double initialRate, double minRate) {}

  private final Duration interval;
  private final Duration burst;
  private final double heldFraction;
  private final ImmutableList<Rates> rates;

  ResourceProfile(Duration interval, Duration burst, double heldFraction, Rates... rates) {
    this.interval = interval;
    this.burst = burst;
    this.heldFraction = heldFraction;
    this.rates = ImmutableList.copyOf(rates);
  }

  long getIntervalNanos() {
    return interval.toNanos();
  }

  /** Returns for how long an unused limit accumulates, which makes up for late wake-ups. */
  double getBurstSeconds() {
    return burst.toNanos() / 1e9;
  }

  /** Returns the part of a known capacity that may be used. The rest absorbs clients' bursts. */
  double getHeldFraction() {
    return heldFraction;
  }

  ImmutableList<Rates> getRates() {
    return rates;
  }

  /** Returns whether only the limit spreads the work, and no bound on what is in flight. */
  boolean hasBursts() {
    return this == UPLINK;
  }

  /** Returns the size of a request that is large enough to distort an interval's throughput. */
  int getMaxTransferBytes() {
    return this == DISK ? BackgroundScheduler.MAX_OPERATION_BYTES : 0;
  }

  /**
   * Returns the delay above the target that other causes than the resource's queue commonly
   * produce. It is 0 if the kernel measures that queue exactly.
   */
  double getMaxNoiseSeconds() {
    return switch (this) {
      case DISK -> 0.006;
      case UPLINK -> 0.006;
      case PROCESSORS -> 0;
    };
  }

  /**
   * Returns for how long a limit that the kernel has not counted as used accumulates. A shared sync
   * delivers the writes of its period at once.
   */
  double getCountedBurstSeconds() {
    return this == DISK ? 0.09 : getBurstSeconds();
  }
}

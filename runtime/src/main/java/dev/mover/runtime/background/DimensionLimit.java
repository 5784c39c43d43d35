package dev.mover.runtime.background;

/**
 * The limit of one dimension of a resource, such as its bytes or its operations per second, and the
 * throughputs from which a {@link CapacityEstimator} derives it. Not thread-safe.
 */
final class DimensionLimit {
  /** The limit doubles in 100 ms at most. */
  private static final double MAX_GROWTH_PER_SECOND = 7;

  /** Pacing slows a transfer with a small window until the limit is several times its rate. */
  private static final double MIN_GROWING_FRACTION = 0.3;

  /** Work that keeps waiting although it uses less than this does not wait for the limit. */
  private static final double MIN_BACKLOGGED_GROWING_FRACTION = 0.6;

  /** The credit of a token bucket lets a slow probe exceed the capacity by less than this. */
  private static final double MAX_CREDIT_FACTOR = 1.5;

  private static final double MAX_CONFIRMING_FACTOR = 1.25;
  private static final int SUSTAINED_INTERVAL_COUNT = 4;
  private static final double PEAK_DECAY_SECONDS = 20;

  /** A limit below this part of a recent throughput follows a collapse, which may end soon. */
  private static final double COLLAPSED_FRACTION = 0.1;

  /** So does one that is this factor below that throughput, and within it of the minimum. */
  private static final double LOW_LIMIT_FACTOR = 4;

  private static final double MAX_DECAY_SECONDS = 120;

  /**
   * The use during one interval.
   *
   * @param backgroundShare roughly which part of {@code throughput} background work has caused
   * @param burstRate see {@link BurstRate}
   */
  record Usage(double throughput, double backgroundShare, double burstRate) {}

  private final double minCapacity;
  private final double heldFraction;
  private double limit;
  private double limitBeforeProbe;
  private double capacity;

  /** For how long the current probe has raised the limit. */
  private double growthSeconds = Double.POSITIVE_INFINITY;

  /** Whether the latest saturation was attributed to this dimension. */
  private boolean isSaturated;

  // Of the last interval, of about two, of about four, and the recent maximum of the latter.
  private double throughput;
  private double meanThroughput;
  private double sustainedThroughput;
  private double peakThroughput;

  private double burstRate = Double.POSITIVE_INFINITY;
  private double meanBackgroundShare;
  private double measuredUsage;
  private double measuredSeconds;

  /** Like {@link #peakThroughput}, but no shortfall reduces it. */
  private double recentMaxThroughput;

  DimensionLimit(ResourceProfile.Rates rates, double heldFraction) {
    this.heldFraction = heldFraction;
    minCapacity = rates.minRate();
    limit = rates.initialRate();
    limitBeforeProbe = limit;
  }

  double getLimit() {
    return limit;
  }

  boolean isSaturated() {
    return isSaturated;
  }

  boolean isNearCapacity() {
    return limit < capacity * MAX_CREDIT_FACTOR;
  }

  /** Returns whether others sustain a use that no bucket's credit explains at this limit. */
  boolean isLimitOutdated() {
    return Math.min(throughput, sustainedThroughput) > MAX_CREDIT_FACTOR * limit;
  }

  boolean exceedsLimit() {
    return throughput > limit;
  }

  /** Returns the part of the limit that has recently been used. */
  double getUtilization() {
    return meanThroughput / limit;
  }

  /** Like {@link #getUtilization}, of the rate that bursts have reached if that is lower. */
  double getBurstUtilization() {
    return meanThroughput / Math.min(limit, burstRate);
  }

  /** Returns the part of the limit that has been used since {@link #beginMeasurement}. */
  double getMeasuredUtilization() {
    return getMeasuredThroughput() / limit;
  }

  double getBackgroundShare() {
    return meanBackgroundShare;
  }

  /** Returns the limit as a part of the highest throughput that was recently sustained. */
  double getFractionOfPeak() {
    return limit / peakThroughput;
  }

  void recordUsage(double seconds, Usage usage) {
    throughput = usage.throughput();
    meanThroughput = (meanThroughput + throughput) / 2;
    sustainedThroughput += (throughput - sustainedThroughput) / SUSTAINED_INTERVAL_COUNT;
    peakThroughput =
        Math.max(sustainedThroughput, peakThroughput * Math.exp(-seconds / PEAK_DECAY_SECONDS));
    burstRate = usage.burstRate();
    meanBackgroundShare = (meanBackgroundShare + usage.backgroundShare()) / 2;
    measuredUsage += throughput * seconds;
    measuredSeconds += seconds;
    recentMaxThroughput =
        Math.max(sustainedThroughput, recentMaxThroughput * Math.exp(-seconds / MAX_DECAY_SECONDS));
  }

  void beginProbe() {
    growthSeconds = 0;
    if (isSaturated) {
      limit /= heldFraction;
    }
    limitBeforeProbe = limit;
  }

  /**
   * Raises a limit that is in use, so that it doubles within {@code doublingSeconds} of a probe.
   */
  void raiseLimit(double seconds, double doublingSeconds, boolean isBacklogged) {
    if (throughput
        <= limit * (isBacklogged ? MIN_BACKLOGGED_GROWING_FRACTION : MIN_GROWING_FRACTION)) {
      return;
    }
    growthSeconds += seconds;
    double growth = 2 * Math.log(2) * growthSeconds / Math.pow(doublingSeconds, 2);
    if (isSaturated) {
      // The capacity has changed, and a slow probe would take too long to find the new one.
      growth += MAX_GROWTH_PER_SECOND * Math.max(0, Math.log(limit / capacity / MAX_CREDIT_FACTOR));
    }
    growth = isCollapsed() ? MAX_GROWTH_PER_SECOND : Math.min(growth, MAX_GROWTH_PER_SECOND);
    limit *= Math.exp(growth * seconds);
  }

  /** Follows the first delay, by which a token bucket has spent its credit. */
  void beginMeasurement() {
    measuredUsage = 0;
    measuredSeconds = 0;
    // A fast probe may be far above the throughput, but the measurement needs only saturation.
    limit = Math.min(limit, Math.max(limitBeforeProbe, MAX_CONFIRMING_FACTOR * meanThroughput));
  }

  /** Keeps the limit, because the saturation is attributed to another dimension. */
  void markUnsaturated() {
    isSaturated = false;
  }

  /**
   * Sets the limit below the measured throughput, and returns whether that agrees with the previous
   * capacity and is no collapse.
   *
   * @param endsProbe whether the previous capacity has held without delays, and so remains evidence
   */
  boolean holdBelowCapacity(boolean endsProbe) {
    // The measurement may consist of one long stall, which says little about the capacity.
    double measured =
        Math.clamp(getMeasuredThroughput(), Math.min(limit, sustainedThroughput), limit);
    boolean isConfirmed =
        measured < capacity * MAX_CONFIRMING_FACTOR && measured > capacity / MAX_CONFIRMING_FACTOR;
    capacity =
        Math.max(minCapacity, isConfirmed && endsProbe ? (capacity + measured) / 2 : measured);
    limit = heldFraction * capacity;
    isSaturated = true;
    return isConfirmed && !isCollapsed();
  }

  /** Follows a shortfall. Noise causes single ones, but not the loss of half the throughput. */
  void reducePeak() {
    peakThroughput =
        sustainedThroughput < peakThroughput / 2
            ? sustainedThroughput / 2
            : (peakThroughput + sustainedThroughput) / 2;
  }

  void restorePeak() {
    limit = Math.max(limit, peakThroughput);
  }

  private boolean isCollapsed() {
    return limit < COLLAPSED_FRACTION * recentMaxThroughput
        || limit < Math.min(LOW_LIMIT_FACTOR * minCapacity, recentMaxThroughput / LOW_LIMIT_FACTOR);
  }

  private double getMeasuredThroughput() {
    return measuredSeconds == 0 ? sustainedThroughput : measuredUsage / measuredSeconds;
  }
}

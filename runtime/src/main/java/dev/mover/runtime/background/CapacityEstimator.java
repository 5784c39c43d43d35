package dev.mover.runtime.background;

import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Finds a resource's capacity in each of its dimensions, such as bytes and operations per second,
 * and limits its total use to just below that. Not thread-safe.
 *
 * <p>As in BBR, the capacity is a measured throughput, and delay only tells when to measure it. A
 * device behind a token bucket shows no delay until it stalls, and a busy processor delays probes
 * without any queue, so a rate cannot follow the delay itself. The resource counts as saturated
 * when a delay recurs, and its capacity is the throughput since the first one.
 *
 * <ul>
 *   <li><b>Probing:</b> a limit that is in use rises, at first slowly, as in CUBIC. Saturation
 *       begins a hold.
 *   <li><b>Holding:</b> the limit is below the capacity, and saturation reduces it further. If
 *       several reductions do not end the delays, the throughput is not their cause: the reductions
 *       are undone, and such delays are tolerated for a while.
 * </ul>
 *
 * <p>A real capacity delays probes but no holds. Each time that happens at the same throughput, the
 * next hold is longer and the next probe slower.
 */
final class CapacityEstimator {
  /** The bounds of a hold's duration, which is also the time in which a probe doubles the limit. */
  private static final double MIN_PERIOD_SECONDS = 0.4;

  private static final double MAX_PERIOD_SECONDS = 8;
  private static final double PERIOD_FACTOR = 4;

  /** The limit doubles in 100 ms at most. */
  private static final double MAX_GROWTH_PER_SECOND = 7;

  /** Pacing slows a transfer with a small window until the limit is several times its rate. */
  private static final double MIN_GROWING_FRACTION = 0.3;

  private static final double MIN_USED_FRACTION = 0.6;
  private static final double MAX_SHORTFALL_FRACTION = 0.8;
  private static final double MAX_CONFIRMING_FACTOR = 1.25;
  private static final int SUSTAINED_INTERVAL_COUNT = 4;

  /** The credit of a token bucket lets a slow probe exceed the capacity by less than this. */
  private static final double MAX_CREDIT_FACTOR = 1.5;

  /** Two delayed intervals mean saturation, unless this many without a delay separate them. */
  private static final int MAX_GAP_INTERVAL_COUNT = 3;

  private static final double MIN_STALL_SECONDS = 0.012;
  private static final int MAX_DELAYED_INTERVAL_COUNT = 12;
  private static final int MAX_DRAIN_INTERVAL_COUNT = 3;

  /** A delay that persists at this part of a recently sustained throughput has another cause. */
  private static final double MAX_INEFFECTIVE_FRACTION = 0.75;

  private static final double PEAK_DECAY_SECONDS = 20;
  private static final double TOLERANCE_FACTOR = 2;
  private static final double MAX_TOLERANCE_SECONDS = 0.06;
  private static final double TOLERANCE_DECAY_SECONDS = 30;

  /**
   * One dimension's use during an interval.
   *
   * @param backgroundShare roughly which part of {@code throughput} background work has caused
   */
  record Usage(double throughput, double backgroundShare) {}

  private static final class Dimension {
    final double minLimit;
    double limit;
    double limitBeforeProbe;

    /** 0 until a saturation is attributed to this dimension. */
    double capacity;

    double meanThroughput;
    double meanBackgroundShare;
    double sustainedThroughput;
    double peakThroughput;
    double usageSinceDelay;

    /** For how long the current probe has raised the limit. */
    double growthSeconds = Double.POSITIVE_INFINITY;

    /** Whether the current hold is attributed to this dimension. */
    boolean isSaturated;

    Dimension(ResourceProfile.Rates rates) {
      minLimit = rates.minRate();
      limit = rates.initialRate();
      limitBeforeProbe = limit;
    }

    /** Noise causes single shortfalls, but not the loss of half the throughput. */
    void reducePeak() {
      peakThroughput =
          sustainedThroughput < peakThroughput / 2
              ? sustainedThroughput / 2
              : (peakThroughput + sustainedThroughput) / 2;
    }

    boolean isAtLimit() {
      return meanThroughput > 0.85 * limit;
    }
  }

  private final ResourceProfile profile;
  private final List<Dimension> dimensions;
  private boolean isHolding;

  /** The intervals after a reduction still show the delay of the earlier limit. */
  private int remainingDrainCount;

  private double periodSeconds = MIN_PERIOD_SECONDS;
  private double minPeriodSeconds = MIN_PERIOD_SECONDS;
  private double remainingHoldSeconds;
  private int delayedIntervalCount;
  private int remainingGapCount;
  private double secondsSinceDelay;
  private double firstExcessSeconds;
  private double toleranceSeconds;

  /** The longest delay above the target during the latest hold. */
  private double holdNoiseSeconds;

  CapacityEstimator(ResourceProfile profile) {
    this.profile = profile;
    dimensions = profile.getRates().stream().map(Dimension::new).toList();
  }

  /** Returns the permitted use per second, by clients and background work together. */
  double getLimit(int dimensionIndex) {
    return dimensions.get(dimensionIndex).limit;
  }

  /** Returns the delay above its target that is attributed to other causes. */
  double getToleranceSeconds() {
    return toleranceSeconds;
  }

  /** Returns whether the next interval may consist of working off a queue. */
  boolean isDraining() {
    return remainingDrainCount > 0;
  }

  /** Takes an interval without background work, which says nothing about the capacity. */
  void recordIdleInterval(double seconds) {
    advanceTime(seconds);
    remainingGapCount = 0;
  }

  /**
   * Takes the measurements of one interval, and returns whether it has found a queue to drain.
   *
   * @param excessSeconds the queueing delay above its target, or a negative value
   * @param isBacklogged whether background work was waiting most of the time
   */
  boolean recordInterval(
      double seconds, List<Usage> usages, double excessSeconds, boolean isBacklogged) {
    advanceTime(seconds);
    secondsSinceDelay += seconds;
    for (int index = 0; index < dimensions.size(); index++) {
      Dimension dimension = dimensions.get(index);
      dimension.meanThroughput = (dimension.meanThroughput + usages.get(index).throughput()) / 2;
      dimension.meanBackgroundShare =
          (dimension.meanBackgroundShare + usages.get(index).backgroundShare()) / 2;
      dimension.sustainedThroughput +=
          (usages.get(index).throughput() - dimension.sustainedThroughput)
              / SUSTAINED_INTERVAL_COUNT;
      dimension.peakThroughput =
          Math.max(
              dimension.sustainedThroughput,
              dimension.peakThroughput * Math.exp(-seconds / PEAK_DECAY_SECONDS));
      dimension.usageSinceDelay += usages.get(index).throughput() * seconds;
    }
    delayedIntervalCount = excessSeconds > computeThresholdSeconds() ? delayedIntervalCount + 1 : 0;
    if (remainingDrainCount > 0) {
      boolean hasQueue =
          excessSeconds > computeThresholdSeconds()
              && IntStream.range(0, dimensions.size())
                  .anyMatch(index -> usages.get(index).throughput() > getLimit(index));
      remainingDrainCount = hasQueue ? remainingDrainCount - 1 : 0;
      return hasQueue;
    }
    if (isHolding) {
      holdNoiseSeconds = Math.max(holdNoiseSeconds, excessSeconds);
    }
    if (excessSeconds <= computeThresholdSeconds()) {
      remainingGapCount = Math.max(0, remainingGapCount - 1);
      if (isHolding) {
        endHoldIfDue();
      } else {
        raiseLimits(seconds, usages);
      }
      return false;
    }
    if (profile.getMaxNoiseSeconds() > 0
        && !isBacklogged
        && dimensions.stream()
            .allMatch(each -> each.meanThroughput < MIN_USED_FRACTION * each.limit)) {
      // The throughput of work that waits for nothing here is its demand, and no capacity.
      remainingGapCount = 0;
      return false;
    }
    if (remainingGapCount == 0) {
      recordFirstDelay(excessSeconds);
      if (!isExpectedStall(excessSeconds)) {
        return false;
      }
      secondsSinceDelay = 1;
      dimensions.forEach(dimension -> dimension.usageSinceDelay = dimension.sustainedThroughput);
    }
    remainingGapCount = 0;
    // Waiting work that gets less than its limit is direct evidence of saturation.
    boolean hasShortfall =
        isBacklogged
            && dimensions.stream()
                .allMatch(each -> each.meanThroughput < MAX_SHORTFALL_FRACTION * each.limit);
    if (isHolding && profile.getMaxNoiseSeconds() > 0 && areReductionsIneffective(hasShortfall)) {
      tolerateDelay(Math.max(firstExcessSeconds, excessSeconds));
      return false;
    }
    if (hasShortfall) {
      dimensions.forEach(Dimension::reducePeak);
    }
    beginHold(hasShortfall);
    return true;
  }

  /**
   * Real saturation soon causes long delays, so short ones are ignored. They end a probe only if
   * the hold before it, at a known capacity, had none.
   */
  private double computeThresholdSeconds() {
    double noiseSeconds = profile.getMaxNoiseSeconds();
    if (!isHolding && periodSeconds > MIN_PERIOD_SECONDS) {
      noiseSeconds = Math.min(noiseSeconds, 2 * holdNoiseSeconds);
    }
    return Math.max(toleranceSeconds, noiseSeconds);
  }

  private void advanceTime(double seconds) {
    remainingHoldSeconds -= seconds;
    toleranceSeconds *= Math.exp(-seconds / TOLERANCE_DECAY_SECONDS);
  }

  private void raiseLimits(double seconds, List<Usage> usages) {
    if (isLimitedByAnotherDimension()) {
      periodSeconds = MIN_PERIOD_SECONDS;
    }
    double stepSeconds = Math.min(seconds, profile.getIntervalNanos() / 1e9);
    for (int index = 0; index < dimensions.size(); index++) {
      Dimension dimension = dimensions.get(index);
      if (usages.get(index).throughput() > MIN_GROWING_FRACTION * dimension.limit) {
        dimension.growthSeconds += stepSeconds;
        double growth = 2 * Math.log(2) * dimension.growthSeconds / Math.pow(periodSeconds, 2);
        if (dimension.isSaturated) {
          // A slow probe that has passed the capacity by far would take too long to find the new
          // one.
          growth +=
              MAX_GROWTH_PER_SECOND
                  * Math.max(0, Math.log(dimension.limit / dimension.capacity / MAX_CREDIT_FACTOR));
        }
        dimension.limit *= Math.exp(Math.min(growth, MAX_GROWTH_PER_SECOND) * stepSeconds);
      }
    }
  }

  /** A slow probe above the capacity need not cause a second stall to explain the first. */
  private boolean isExpectedStall(double excessSeconds) {
    return !isHolding
        && periodSeconds > PERIOD_FACTOR * MIN_PERIOD_SECONDS
        && excessSeconds > 2 * holdNoiseSeconds + MIN_STALL_SECONDS;
  }

  private void recordFirstDelay(double excessSeconds) {
    remainingGapCount = MAX_GAP_INTERVAL_COUNT;
    secondsSinceDelay = 0;
    firstExcessSeconds = excessSeconds;
    for (Dimension dimension : dimensions) {
      dimension.usageSinceDelay = 0;
      // A fast probe may be far above the throughput, but the measurement needs only saturation.
      dimension.limit =
          Math.min(
              dimension.limit,
              Math.max(
                  dimension.limitBeforeProbe, MAX_CONFIRMING_FACTOR * dimension.meanThroughput));
    }
  }

  /**
   * Selects the dimensions that are nearest to their limits. One in which background work has a
   * small share is excluded, since every variation of the clients' use would then stop that work.
   */
  private void markSaturatedDimensions() {
    double maxShare =
        dimensions.stream().mapToDouble(each -> each.meanBackgroundShare).max().orElseThrow();
    ToDoubleFunction<Dimension> utilization =
        each -> each.meanBackgroundShare < maxShare / 2 ? -1 : each.usageSinceDelay / each.limit;
    double maxUtilization = dimensions.stream().mapToDouble(utilization).max().orElseThrow();
    for (Dimension dimension : dimensions) {
      dimension.isSaturated = utilization.applyAsDouble(dimension) >= 0.8 * maxUtilization;
    }
  }

  private void beginHold(boolean hasShortfall) {
    markSaturatedDimensions();
    boolean isConfirmed = false;
    for (Dimension dimension : dimensions) {
      if (dimension.isSaturated) {
        isConfirmed |= updateCapacity(dimension);
      }
    }
    if (!isHolding) {
      minPeriodSeconds = MIN_PERIOD_SECONDS * (hasShortfall ? PERIOD_FACTOR : 1);
    }
    periodSeconds =
        isConfirmed
            ? Math.clamp(
                periodSeconds * (isHolding ? 1 / PERIOD_FACTOR : PERIOD_FACTOR),
                minPeriodSeconds,
                MAX_PERIOD_SECONDS)
            : minPeriodSeconds;
    remainingHoldSeconds = periodSeconds;
    isHolding = true;
    remainingDrainCount = MAX_DRAIN_INTERVAL_COUNT;
    holdNoiseSeconds = 0;
  }

  /** Returns whether the throughput since the first delay agrees with the previous capacity. */
  private boolean updateCapacity(Dimension dimension) {
    // The interval may consist of one long stall, which says little about the capacity.
    double measured =
        Math.clamp(
            dimension.usageSinceDelay / secondsSinceDelay,
            Math.min(dimension.limit, dimension.sustainedThroughput),
            dimension.limit);
    boolean isConfirmed =
        measured < dimension.capacity * MAX_CONFIRMING_FACTOR
            && measured > dimension.capacity / MAX_CONFIRMING_FACTOR;
    dimension.capacity =
        Math.max(
            dimension.minLimit,
            isConfirmed && !isHolding ? (dimension.capacity + measured) / 2 : measured);
    dimension.limit = profile.getHeldFraction() * dimension.capacity;
    return isConfirmed;
  }

  /** The pauses for a long delay cause a shortfall by themselves, but would end a queue. */
  private boolean areReductionsIneffective(boolean hasShortfall) {
    if (hasShortfall) {
      return delayedIntervalCount >= MAX_DELAYED_INTERVAL_COUNT;
    }
    return dimensions.stream()
        .anyMatch(
            each ->
                each.isSaturated && each.limit < MAX_INEFFECTIVE_FRACTION * each.peakThroughput);
  }

  private void tolerateDelay(double excessSeconds) {
    toleranceSeconds =
        Math.min(
            TOLERANCE_FACTOR * Math.min(excessSeconds, 1.5 * computeThresholdSeconds()),
            MAX_TOLERANCE_SECONDS);
    dimensions.forEach(
        dimension -> dimension.limit = Math.max(dimension.limit, dimension.peakThroughput));
    periodSeconds = MIN_PERIOD_SECONDS;
    beginProbe();
  }

  private void endHoldIfDue() {
    if (isLimitedByAnotherDimension()) {
      periodSeconds = MIN_PERIOD_SECONDS;
      beginProbe();
    } else if (remainingHoldSeconds <= 0) {
      beginProbe();
    }
  }

  private void beginProbe() {
    isHolding = false;
    for (Dimension dimension : dimensions) {
      dimension.growthSeconds = 0;
      if (dimension.isSaturated) {
        dimension.limit /= profile.getHeldFraction();
      }
      dimension.limitBeforeProbe = dimension.limit;
    }
  }

  /** When the mix of work changes, a limit may bind that no delay has confirmed by itself. */
  private boolean isLimitedByAnotherDimension() {
    return dimensions.stream().anyMatch(Dimension::isAtLimit)
        && dimensions.stream()
            .anyMatch(
                each -> each.isSaturated && each.meanThroughput < MIN_USED_FRACTION * each.limit);
  }
}

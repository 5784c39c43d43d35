package dev.mover.runtime.background;

import dev.mover.runtime.background.DimensionLimit.Usage;
import java.util.List;
import java.util.function.ToDoubleFunction;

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
 * next hold is longer and the next probe slower. journal/disk-scheduler.md has the alternatives.
 */
final class CapacityEstimator {
  /** The bounds of a hold's duration, which is also the time in which a probe doubles the limit. */
  private static final double MIN_PERIOD_SECONDS = 0.4;

  private static final double MAX_PERIOD_SECONDS = 8;
  private static final double PERIOD_FACTOR = 4;

  // The parts of a limit below which it is lightly used, not delivered, and not binding.
  private static final double LIGHT_UTILIZATION = 0.6;
  private static final double SHORTFALL_UTILIZATION = 0.8;
  private static final double BINDING_UTILIZATION = 0.85;

  /** Two delayed intervals mean saturation, unless this many without a delay separate them. */
  private static final int MAX_GAP_INTERVAL_COUNT = 3;

  private static final int MAX_DRAIN_INTERVAL_COUNT = 3;
  private static final double MIN_STALL_SECONDS = 0.012;

  /** A delay that persists at this part of a recently sustained throughput has another cause. */
  private static final double MAX_INEFFECTIVE_FRACTION = 0.75;

  /** So has one that outlasts this many intervals with their pauses. */
  private static final int MAX_DELAYED_INTERVAL_COUNT = 12;

  private static final double MAX_TOLERANCE_SECONDS = 0.06;
  private static final double TOLERANCE_DECAY_SECONDS = 30;

  private final ResourceProfile profile;
  private final List<DimensionLimit> dimensions;
  private boolean isHolding;
  private double periodSeconds = MIN_PERIOD_SECONDS;
  private double minPeriodSeconds = MIN_PERIOD_SECONDS;
  private double remainingHoldSeconds;

  /** The intervals after a reduction still show the delay of the earlier limit. */
  private int remainingDrainCount;

  private int remainingGapCount;
  private int delayedIntervalCount;
  private double firstExcessSeconds;
  private double toleranceSeconds;

  /** The longest delay above the target during the latest hold. */
  private double holdNoiseSeconds;

  CapacityEstimator(ResourceProfile profile) {
    this.profile = profile;
    dimensions =
        profile.getRates().stream()
            .map(rates -> new DimensionLimit(rates, profile.getHeldFraction()))
            .toList();
  }

  /** Returns the permitted use per second, by clients and background work together. */
  double getLimit(int dimensionIndex) {
    return dimensions.get(dimensionIndex).getLimit();
  }

  /** Returns whether a limit is near a capacity that a saturation has shown. */
  boolean isCapacityKnown() {
    for (DimensionLimit dimension : dimensions) {
      if (dimension.isNearCapacity()) {
        return true;
      }
    }
    return false;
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
    for (int index = 0; index < dimensions.size(); index++) {
      dimensions.get(index).recordUsage(seconds, usages.get(index));
    }
    boolean isDelayed = excessSeconds > computeThresholdSeconds();
    delayedIntervalCount = isDelayed ? delayedIntervalCount + 1 : 0;
    if (isDraining()) {
      boolean hasQueue = isDelayed && dimensions.stream().anyMatch(DimensionLimit::exceedsLimit);
      remainingDrainCount = hasQueue ? remainingDrainCount - 1 : 0;
      return hasQueue;
    }
    if (isHolding) {
      holdNoiseSeconds = Math.max(holdNoiseSeconds, excessSeconds);
    }
    if (isDelayed) {
      return handleDelay(excessSeconds, isBacklogged);
    }
    remainingGapCount = Math.max(0, remainingGapCount - 1);
    handleIntervalWithoutDelay(Math.min(seconds, profile.getIntervalNanos() / 1e9), isBacklogged);
    return false;
  }

  private void advanceTime(double seconds) {
    remainingHoldSeconds -= seconds;
    toleranceSeconds *= Math.exp(-seconds / TOLERANCE_DECAY_SECONDS);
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

  private void handleIntervalWithoutDelay(double seconds, boolean isBacklogged) {
    boolean isOutdated =
        isLimitedByAnotherDimension()
            || dimensions.stream().anyMatch(DimensionLimit::isLimitOutdated);
    if (isOutdated) {
      periodSeconds = MIN_PERIOD_SECONDS;
    }
    if (!isHolding) {
      dimensions.forEach(dimension -> dimension.raiseLimit(seconds, periodSeconds, isBacklogged));
    } else if (isOutdated || remainingHoldSeconds <= 0) {
      beginProbe();
    }
  }

  /** When the mix of work changes, a limit may bind that no delay has confirmed by itself. */
  private boolean isLimitedByAnotherDimension() {
    return !isUtilizationBelow(BINDING_UTILIZATION)
        && dimensions.stream()
            .anyMatch(each -> each.isSaturated() && each.getUtilization() < LIGHT_UTILIZATION);
  }

  /** Returns whether the delay is taken for saturation. */
  private boolean handleDelay(double excessSeconds, boolean isBacklogged) {
    boolean mayBeNoise = profile.getMaxNoiseSeconds() > 0;
    if (mayBeNoise && !isBacklogged && isUseLight()) {
      // The throughput of work that waits for nothing here is its demand, and no capacity.
      remainingGapCount = 0;
      return false;
    }
    if (remainingGapCount == 0) {
      firstExcessSeconds = excessSeconds;
      dimensions.forEach(DimensionLimit::beginMeasurement);
      if (!isExpectedStall(excessSeconds)) {
        remainingGapCount = MAX_GAP_INTERVAL_COUNT;
        return false;
      }
    }
    remainingGapCount = 0;
    // Waiting work that gets less than its limit is direct evidence of saturation.
    boolean hasShortfall = isBacklogged && isUtilizationBelow(SHORTFALL_UTILIZATION);
    if (mayBeNoise && isHolding && areReductionsIneffective(hasShortfall)) {
      tolerateDelay(Math.max(firstExcessSeconds, excessSeconds));
      return false;
    }
    beginHold(hasShortfall);
    return true;
  }

  /** A slow probe above the capacity need not cause a second stall to explain the first. */
  private boolean isExpectedStall(double excessSeconds) {
    return !isHolding
        && periodSeconds > PERIOD_FACTOR * MIN_PERIOD_SECONDS
        && excessSeconds > 2 * holdNoiseSeconds + MIN_STALL_SECONDS;
  }

  /** The pauses for a long delay cause a shortfall by themselves, but would end a queue. */
  private boolean areReductionsIneffective(boolean hasShortfall) {
    return hasShortfall
        ? delayedIntervalCount >= MAX_DELAYED_INTERVAL_COUNT
        : dimensions.stream()
            .anyMatch(
                each -> each.isSaturated() && each.getFractionOfPeak() < MAX_INEFFECTIVE_FRACTION);
  }

  /** The tolerance at most triples, so that one mistake does not hide real saturation. */
  private void tolerateDelay(double excessSeconds) {
    toleranceSeconds =
        Math.min(Math.min(2 * excessSeconds, 3 * computeThresholdSeconds()), MAX_TOLERANCE_SECONDS);
    dimensions.forEach(DimensionLimit::restorePeak);
    periodSeconds = MIN_PERIOD_SECONDS;
    beginProbe();
  }

  private void beginProbe() {
    isHolding = false;
    dimensions.forEach(DimensionLimit::beginProbe);
  }

  private void beginHold(boolean hasShortfall) {
    if (hasShortfall) {
      dimensions.forEach(DimensionLimit::reducePeak);
    }
    if (!isHolding) {
      minPeriodSeconds = MIN_PERIOD_SECONDS * (hasShortfall ? PERIOD_FACTOR : 1);
    }
    double confirmedSeconds = periodSeconds * (isHolding ? 1 / PERIOD_FACTOR : PERIOD_FACTOR);
    periodSeconds =
        reduceSaturatedLimits()
            ? Math.clamp(confirmedSeconds, minPeriodSeconds, MAX_PERIOD_SECONDS)
            : minPeriodSeconds;
    remainingHoldSeconds = periodSeconds;
    isHolding = true;
    remainingDrainCount = MAX_DRAIN_INTERVAL_COUNT;
    holdNoiseSeconds = 0;
  }

  /**
   * Reduces the limits that are most fully used, and returns whether one confirms its capacity. A
   * dimension in which background work has a small share is excluded, since every variation of the
   * clients' use would then stop that work.
   */
  private boolean reduceSaturatedLimits() {
    double maxShare =
        dimensions.stream().mapToDouble(DimensionLimit::getBackgroundShare).max().orElseThrow();
    ToDoubleFunction<DimensionLimit> utilization =
        each -> each.getBackgroundShare() < maxShare / 2 ? -1 : each.getMeasuredUtilization();
    double maxUtilization = dimensions.stream().mapToDouble(utilization).max().orElseThrow();
    boolean isConfirmed = false;
    for (DimensionLimit dimension : dimensions) {
      if (utilization.applyAsDouble(dimension) >= 0.8 * maxUtilization) {
        isConfirmed |= dimension.holdBelowCapacity(/* endsProbe= */ !isHolding);
      } else {
        dimension.markUnsaturated();
      }
    }
    return isConfirmed;
  }

  /**
   * Under a limit far above the capacity, each burst forms a queue although little of it is used.
   */
  private boolean isUseLight() {
    return dimensions.stream().allMatch(each -> each.getBurstUtilization() < LIGHT_UTILIZATION);
  }

  private boolean isUtilizationBelow(double fraction) {
    return dimensions.stream().allMatch(each -> each.getUtilization() < fraction);
  }
}

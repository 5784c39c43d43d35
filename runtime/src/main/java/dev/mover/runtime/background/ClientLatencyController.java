package dev.mover.runtime.background;

import com.google.common.collect.EvictingQueue;
import com.google.common.math.Quantiles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;

/**
 * Limits the background work of a namespace's members by the latency of its clients' commits, which
 * its leader measures. That latency includes what no resource's queue shows: bursts of runnable
 * threads, collections, locks, and the file system's journal. It has no clock and no threads.
 * Thread-safe.
 *
 * <p>Each interval compares a high percentile of its commits with a target, which follows from the
 * <i>baseline</i>: the same percentile without background work. When two intervals in a row miss
 * the target, the limit falls below their rate, and then rises ever faster, as in CUBIC. It stays
 * above an eighth of the recent peak. Latency that persists there has another cause, and is
 * tolerated for a while. journal/client-latency.md has the alternatives.
 *
 * <p>Rates are those of one member's {@link WorkRateQueue}.
 */
public final class ClientLatencyController {
  public static final Duration INTERVAL = Duration.ofMillis(100);

  /** Less work is no cause of latency. */
  static final double MIN_RATE = 8 << 20;

  /** The first work costs several times as much, while the JVM compiles its code. */
  static final double INITIAL_RATE = 4 * MIN_RATE;

  private static final double INTERVAL_SECONDS = INTERVAL.toMillis() / 1e3;
  private static final int PERCENTILE = 90;
  private static final int MAX_SAMPLE_COUNT = 1024;
  private static final double TARGET_FACTOR = 1.25;

  /** A request takes about twice as long as its commit on busy processors. */
  private static final double TARGET_MARGIN_SECONDS = 0.005;

  private static final int INTERVALS_PER_SECOND = 10;
  private static final int BASELINE_SECOND_COUNT = 15;
  private static final int CLIENT_TIMEOUT_INTERVAL_COUNT = 2 * INTERVALS_PER_SECOND;
  private static final int RECENT_INTERVAL_COUNT = 3 * INTERVALS_PER_SECOND;
  private static final double RESERVED_FRACTION = 0.125;
  private static final double RATE_AVERAGE_SECONDS = 0.3;
  private static final double PEAK_DECAY_SECONDS = 10;
  private static final double TOLERANCE_DECAY_SECONDS = 120;

  // The bounds of the factor by which a missed target reduces the rate.
  private static final double MIN_REDUCTION_FACTOR = 0.5;
  private static final double MAX_REDUCTION_FACTOR = 0.9;

  /** The growth per interval rises by this with each interval since a reduction. */
  private static final double GROWTH_STEP = 0.005;

  private static final double MAX_GROWTH = 0.25;

  /** An unused limit is no evidence that so much work is harmless. */
  private static final double MAX_UNUSED_FACTOR = 2;

  private static final int MIN_TOLERATED_MISS_COUNT = 3;
  private static final double MAX_TOLERANCE_STEP = 2;

  private final List<Double> latenciesSeconds = new ArrayList<>();

  /** The worst interval of each recent second without background work. */
  private final Queue<Double> idleLatenciesSeconds = EvictingQueue.create(BASELINE_SECOND_COUNT);

  private final Queue<Double> recentLatenciesSeconds = EvictingQueue.create(RECENT_INTERVAL_COUNT);

  private long intervalStartNanos;
  private double reportedRate;
  private double meanRate;
  private double peakRate;
  private double limit = INITIAL_RATE;
  private double growth = MAX_GROWTH;
  private double idleMaxSeconds;
  private double baselineSeconds;
  private double toleratedSeconds;
  private int idleIntervalCount;
  private int intervalCountSinceCommit = CLIENT_TIMEOUT_INTERVAL_COUNT;
  private int missCountAtMinimum;
  private double missedSecondsSum;

  private boolean hasRecentMiss;

  public ClientLatencyController(long nowNanos) {
    intervalStartNanos = nowNanos;
  }

  public synchronized void recordCommit(long latencyNanos, long nowNanos) {
    advanceTime(nowNanos);
    intervalCountSinceCommit = 0;
    if (latenciesSeconds.size() < MAX_SAMPLE_COUNT) {
      latenciesSeconds.add(latencyNanos / 1e9);
    }
  }

  /**
   * Takes the rate of one member's work during about the last {@link #INTERVAL}, and returns its
   * limit. That is infinite unless clients have recently committed here.
   */
  public synchronized double recordWorkRate(double rate, long nowNanos) {
    advanceTime(nowNanos);
    reportedRate = Math.max(reportedRate, rate);
    return hasClients() ? limit : Double.POSITIVE_INFINITY;
  }

  /** Returns the commit latency above which the limit falls. */
  public synchronized double getTargetSeconds() {
    return TARGET_FACTOR * Math.max(baselineSeconds, toleratedSeconds) + TARGET_MARGIN_SECONDS;
  }

  private boolean hasClients() {
    return intervalCountSinceCommit < CLIENT_TIMEOUT_INTERVAL_COUNT;
  }

  private void advanceTime(long nowNanos) {
    long intervalCount = (nowNanos - intervalStartNanos) / INTERVAL.toNanos();
    intervalStartNanos += Math.max(0, intervalCount) * INTERVAL.toNanos();
    for (int index = 0; index < Math.min(intervalCount, 60 * INTERVALS_PER_SECOND); index++) {
      finishInterval();
    }
  }

  private void finishInterval() {
    meanRate = Averages.update(meanRate, reportedRate, INTERVAL_SECONDS / RATE_AVERAGE_SECONDS);
    peakRate = Math.max(meanRate, peakRate * Math.exp(-INTERVAL_SECONDS / PEAK_DECAY_SECONDS));
    double latencySeconds =
        latenciesSeconds.isEmpty()
            ? 0
            : Quantiles.percentiles().index(PERCENTILE).compute(latenciesSeconds);
    updateBaseline(latencySeconds);
    reduceTolerance(latencySeconds);
    if (!hasClients()) {
      limit = Math.max(INITIAL_RATE, meanRate);
    } else if (latencySeconds > getTargetSeconds()) {
      handleMissedTarget(latencySeconds);
    } else {
      raiseLimit();
    }
    intervalCountSinceCommit =
        Math.min(intervalCountSinceCommit + 1, CLIENT_TIMEOUT_INTERVAL_COUNT);
    latenciesSeconds.clear();
    reportedRate = 0;
  }

  private void updateBaseline(double latencySeconds) {
    if (peakRate > INITIAL_RATE || meanRate > MIN_RATE / 2) {
      idleIntervalCount = 0;
      idleMaxSeconds = 0;
      return;
    }
    idleMaxSeconds = Math.max(idleMaxSeconds, latencySeconds);
    if (++idleIntervalCount >= INTERVALS_PER_SECOND && idleMaxSeconds > 0) {
      idleLatenciesSeconds.add(idleMaxSeconds);
      baselineSeconds = Quantiles.median().compute(idleLatenciesSeconds);
      idleIntervalCount = 0;
      idleMaxSeconds = 0;
    }
  }

  /** Another cause explains at most the latency that has recently occurred. */
  private void reduceTolerance(double latencySeconds) {
    recentLatenciesSeconds.add(latencySeconds);
    toleratedSeconds =
        Math.min(
            toleratedSeconds * Math.exp(-INTERVAL_SECONDS / TOLERANCE_DECAY_SECONDS),
            Collections.max(recentLatenciesSeconds));
  }

  private void handleMissedTarget(double latencySeconds) {
    // A single miss is usually a pause that no rate prevents, or shows work that came before the
    // latest reduction.
    hasRecentMiss = !hasRecentMiss;
    if (hasRecentMiss || meanRate < MIN_RATE / 2) {
      return;
    }
    if (limit <= 2 * getMinLimit()) {
      missedSecondsSum += latencySeconds;
      if (++missCountAtMinimum >= MIN_TOLERATED_MISS_COUNT) {
        tolerateLatency(missedSecondsSum / missCountAtMinimum);
        return;
      }
    }
    double factor =
        Math.clamp(
            Math.sqrt(getTargetSeconds() / latencySeconds),
            MIN_REDUCTION_FACTOR,
            MAX_REDUCTION_FACTOR);
    limit = Math.max(getMinLimit(), Math.min(limit, Math.max(meanRate, reportedRate)) * factor);
    growth = 0;
  }

  /** One stall must not let this namespace take the processors that others on its hosts yield. */
  private void tolerateLatency(double latencySeconds) {
    toleratedSeconds = Math.min(latencySeconds, MAX_TOLERANCE_STEP * getTargetSeconds());
    if (latencySeconds <= getTargetSeconds()) {
      limit = Math.max(limit, peakRate / 2);
    }
    growth = MAX_GROWTH;
    missCountAtMinimum = 0;
    missedSecondsSum = 0;
  }

  private double getMinLimit() {
    return Math.max(MIN_RATE, RESERVED_FRACTION * peakRate);
  }

  private void raiseLimit() {
    hasRecentMiss = false;
    growth = Math.min(growth + GROWTH_STEP, MAX_GROWTH);
    double maxLimit = Math.max(INITIAL_RATE, MAX_UNUSED_FACTOR * peakRate);
    limit = Math.min(limit * (1 + growth), maxLimit);
    if (limit > 4 * getMinLimit()) {
      missCountAtMinimum = 0;
      missedSecondsSum = 0;
    }
  }
}

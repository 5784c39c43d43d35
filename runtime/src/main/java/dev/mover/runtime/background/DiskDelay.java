package dev.mover.runtime.background;

import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The mean time for which a request at a random moment would have waited for a device. A token
 * bucket stalls one probe and passes the next ones at once, so neither a minimum nor a median of
 * the samples would show it.
 */
final class DiskDelay implements DelaySignal {
  private static final double TARGET_SECONDS = 0.0015;


  /** A request waits about this long for a processor that its hypervisor has descheduled. */
  private static final double STOLEN_WAIT_SECONDS = 0.04;

  private static final int MIN_STANDING_SAMPLE_COUNT = 3;

  /** No idle device is slower. A saturated one may be, in every sample that the base remembers. */
  private static final long MAX_BASE_NANOS = Duration.ofMillis(15).toNanos();

  private final BaseDelay base;
  private final UsageCounter stolenCounter;

  /** The host's stolen time and total time at the start of the interval. */
  private final long[] hostTimes = new long[2];

  private double stolenFraction;
  private OptionalLong probeStartNanos = OptionalLong.empty();
  private long intervalStartNanos;
  private double squareSecondsSum;
  private double minSeconds = Double.POSITIVE_INFINITY;
  private int sampleCount;

  DiskDelay(UsageCounter stolenCounter, long nowNanos) {
    this.stolenCounter = stolenCounter;
    base = new BaseDelay(MAX_BASE_NANOS, nowNanos);
    intervalStartNanos = nowNanos;
  }

  /** A stall counts from now on, although the probe returns only when it ends. */
  synchronized void beginProbe(long nowNanos) {
    probeStartNanos = OptionalLong.of(nowNanos);
  }

  synchronized void endProbe() {
    probeStartNanos = OptionalLong.empty();
  }

  /** Takes the latency of a small request. */
  synchronized void addSample(long latencyNanos, long nowNanos) {
    var _ = base.addSample(Math.min(latencyNanos, MAX_BASE_NANOS), nowNanos);
    double seconds = Math.max(0, latencyNanos - base.getNanos()) / 1e9;
    addDelay(seconds, nowNanos);
    minSeconds = Math.min(minSeconds, seconds);
    sampleCount++;
  }

  @Override
  public synchronized double getPendingSeconds(long nowNanos) {
    return Math.max(0, nowNanos - probeStartNanos.orElse(nowNanos) - base.getNanos()) / 1e9;
  }

  @Override
  public synchronized Optional<Delay> finishInterval(double seconds, long nowNanos) {
    addDelay(getPendingSeconds(nowNanos), nowNanos);
    // A standing queue also delays the requests between two samples.
    double meanSeconds =
        Math.max(
            squareSecondsSum / 2 / seconds,
            sampleCount >= MIN_STANDING_SAMPLE_COUNT ? minSeconds : 0);
    minSeconds = Double.POSITIVE_INFINITY;
    sampleCount = 0;
    squareSecondsSum = 0;
    intervalStartNanos = nowNanos;
    updateStolenFraction(seconds);
    return Optional.of(
        new Delay(meanSeconds, TARGET_SECONDS + stolenFraction * STOLEN_WAIT_SECONDS, 0));
  }

  /** Keeps the mean of about the last second, or that of the interval if it is higher. */
  private void updateStolenFraction(double seconds) {
    long[] previous = hostTimes.clone();
    stolenCounter.readTotals(hostTimes);
    double fraction =
        (double) (hostTimes[0] - previous[0]) / (double) Math.max(1, hostTimes[1] - previous[1]);
    stolenFraction = Math.max(fraction, Averages.update(stolenFraction, fraction, seconds));
  }

  /** Counts only the part of a stall that lies in the current interval. */
  private void addDelay(double seconds, long nowNanos) {
    squareSecondsSum += Math.pow(Math.min(seconds, (nowNanos - intervalStartNanos) / 1e9), 2);
  }
}

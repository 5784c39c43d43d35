package dev.mover.runtime.background;

import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The mean time for which a request at a random moment would have waited for a device. A token
 * bucket stalls one probe and passes the next ones at once, so neither a minimum nor a median of
 * the samples would show it.
 */
final class DiskDelay implements DelaySignal {
  private static final double TARGET_SECONDS = 0.0015;

  private @Nullable BaseDelay base;
  private OptionalLong probeStartNanos = OptionalLong.empty();
  private double squareSecondsSum;
  private double maxSeconds;

  /** A stall counts from now on, although the probe returns only when it ends. */
  synchronized void beginProbe(long nowNanos) {
    probeStartNanos = OptionalLong.of(nowNanos);
  }

  synchronized void endProbe() {
    probeStartNanos = OptionalLong.empty();
  }

  /** Takes the latency of a small request. */
  synchronized void addSample(long latencyNanos, long nowNanos) {
    if (base == null) {
      base = new BaseDelay(latencyNanos, nowNanos);
    }
    addDelay(base.addSample(latencyNanos, nowNanos) / 1e9);
  }

  @Override
  public synchronized double getPendingSeconds(long nowNanos) {
    long latencyNanos = nowNanos - probeStartNanos.orElse(nowNanos);
    return Math.max(0, latencyNanos - (base == null ? 0 : base.getNanos())) / 1e9;
  }

  @Override
  public synchronized Optional<Delay> finishInterval(double seconds, long nowNanos) {
    addDelay(getPendingSeconds(nowNanos));
    double meanSeconds = squareSecondsSum / 2 / Math.max(seconds, maxSeconds);
    squareSecondsSum = 0;
    maxSeconds = 0;
    return Optional.of(new Delay(meanSeconds, TARGET_SECONDS, 0));
  }

  private void addDelay(double seconds) {
    squareSecondsSum += seconds * seconds;
    maxSeconds = Math.max(maxSeconds, seconds);
  }
}

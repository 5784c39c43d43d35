package dev.mover.runtime.background;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class DiskDelayTest {
  private static final long INTERVAL_NANOS = 100_000_000;

  private final long[] hostTimes = new long[2];
  private final DiskDelay delay =
      new DiskDelay(totals -> System.arraycopy(hostTimes, 0, totals, 0, 2), 0);
  private long nowNanos;

  @Test
  void stolenProcessorTimeExplainsADelayOnlyWhileItLasts() {
    delay.addSample(500_000, nowNanos);
    assertThat(measureExcessSeconds(/* stolenPercent= */ 0)).isPositive();

    assertThat(measureExcessSeconds(/* stolenPercent= */ 45)).isNegative();

    for (int index = 0; index < 30; index++) {
      var _ = measureExcessSeconds(/* stolenPercent= */ 0);
    }
    assertThat(measureExcessSeconds(/* stolenPercent= */ 0)).isPositive();
  }

  /** Runs one interval whose requests take 15 ms. */
  private double measureExcessSeconds(int stolenPercent) {
    hostTimes[0] += stolenPercent;
    hostTimes[1] += 100;
    for (int index = 0; index < 4; index++) {
      nowNanos += INTERVAL_NANOS / 4;
      delay.addSample(15_000_000, nowNanos);
    }
    DelaySignal.Delay result = delay.finishInterval(INTERVAL_NANOS / 1e9, nowNanos).orElseThrow();
    return result.queueSeconds() - result.targetSeconds();
  }
}

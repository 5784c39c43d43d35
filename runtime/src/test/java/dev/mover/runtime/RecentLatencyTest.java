package dev.mover.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class RecentLatencyTest {
  private final RecentLatency latency = new RecentLatency();

  @Test
  void averageFollowsSustainedLatencyAndExpires() {
    long endNanos = MILLISECONDS.toNanos(320);
    latency.recordSample(0, endNanos);
    assertThat(latency.getAverageMillis(endNanos)).isEqualTo(20);

    for (int index = 0; index < 100; index++) {
      latency.recordSample(0, endNanos);
    }
    assertThat(latency.getAverageMillis(endNanos)).isBetween(315L, 320L);
    assertThat(latency.getAverageMillis(endNanos + MILLISECONDS.toNanos(1_000))).isZero();
  }
}

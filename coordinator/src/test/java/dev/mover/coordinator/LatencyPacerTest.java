package dev.mover.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LatencyPacerTest {
  private long nowNanos;
  private final LatencyPacer pacer =
      new LatencyPacer(
          Duration.ofMillis(30),
          new Ticker() {
            @Override
            public long read() {
              return nowNanos;
            }
          });

  @ParameterizedTest
  @CsvSource({"0,0", "30,0", "50,10", "230,100", "20000,100"})
  void intervalGrowsWithLatencyOfItsOwnNamespace(long latencyMillis, long expectedMillis) {
    pacer.recordLatency("ns-1", latencyMillis);

    assertThat(pacer.computeInterval("ns-1")).hasMillis(expectedMillis);
    assertThat(pacer.computeInterval("ns-2")).isZero();
  }

  @Test
  void oldLatencyDelaysNothing() {
    pacer.recordLatency("ns-1", 500);
    nowNanos += Duration.ofSeconds(2).toNanos();

    assertThat(pacer.computeInterval("ns-1")).isZero();
  }
}

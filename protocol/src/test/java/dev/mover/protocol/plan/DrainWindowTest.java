package dev.mover.protocol.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

final class DrainWindowTest {
  private static final int ROUND_COUNT = 30;

  private final DrainWindow window = new DrainWindow(/* initialSize= */ 1, /* minSize= */ 24);

  @Test
  void sizeSettlesJustAboveWhatSaturatesTheNodes() {
    runRounds(Duration.ofMillis(200), /* saturatingCount= */ 60, /* concurrency= */ 256);

    assertThat(getSize()).isBetween(60, 90);
  }

  @Test
  void sizeGrowsOnlyAsFarAsItIsUsed() {
    runRounds(Duration.ofMillis(200), /* saturatingCount= */ 1_000, /* concurrency= */ 40);

    assertThat(getSize()).isBetween(40, 50);
  }

  @Test
  void sizeFallsWhenClientsTakeTheCapacity() {
    runRounds(Duration.ofMillis(200), /* saturatingCount= */ 1_000, /* concurrency= */ 256);
    assertThat(getSize()).isGreaterThanOrEqualTo(256);

    runRounds(Duration.ofMillis(200), /* saturatingCount= */ 30, /* concurrency= */ 256);
    assertThat(getSize()).isBetween(30, 45);
  }

  @Test
  void sizeRecoversWhenMovesAreSlowerAtEveryConcurrency() {
    runRounds(Duration.ofMillis(1), /* saturatingCount= */ 1_000, /* concurrency= */ 256);
    runRounds(Duration.ofSeconds(1), /* saturatingCount= */ 1_000, /* concurrency= */ 256);

    assertThat(getSize()).isGreaterThanOrEqualTo(256);
  }

  /** Beyond {@code saturatingCount} concurrent moves, the throughput is constant. */
  private void runRounds(Duration baseDuration, int saturatingCount, int concurrency) {
    for (int round = 0; round < ROUND_COUNT; round++) {
      int size = getSize();
      int concurrentCount = Math.min(size, concurrency);
      Duration duration =
          baseDuration
              .multipliedBy(Math.max(concurrentCount, saturatingCount))
              .dividedBy(saturatingCount);
      for (int count = 0; count < size; count++) {
        window.recordMove(duration, concurrentCount);
      }
    }
  }

  private int getSize() {
    return window.getSize(Duration.ofDays(1));
  }
}

package dev.mover.protocol.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

final class DrainWindowTest {
  private static final int ROUND_COUNT = 30;

  private final DrainWindow window = new DrainWindow();

  @Test
  void startsWithThreeMovesAndAtMostDoublesInEachRound() {
    for (int expectedSize : new int[] {3, 6, 12, 24, 48}) {
      assertThat(getSize()).isEqualTo(expectedSize);
      assertThat(window.getMaxTotalCount()).isEqualTo(expectedSize);
      runRound(Duration.ofMillis(10));
    }
  }

  @Test
  void startWithoutFinishedMovesReachesOnlyTheMinimum() {
    window.advanceTime(Duration.ofMillis(750));
    assertThat(getSize()).isEqualTo(6);

    window.advanceTime(Duration.ofDays(1));
    assertThat(getSize()).isEqualTo(DrainWindow.MIN_SIZE);
    assertThat(window.getMaxTotalCount()).isEqualTo(Integer.MAX_VALUE);
  }

  @Test
  void startHasOneMoveForEveryFourDestinationsUpToTheMinimum() {
    window.setDestinationCount(6);
    assertThat(getSize()).isEqualTo(3);

    window.setDestinationCount(59);
    assertThat(getSize()).isEqualTo(14);
    assertThat(window.getMaxTotalCount()).isEqualTo(14);

    window.setDestinationCount(1_000);
    assertThat(window.getMaxTotalCount()).isEqualTo(DrainWindow.MIN_SIZE);
  }

  @Test
  void sizeSettlesJustAboveWhatSaturatesTheNodes() {
    runRounds(Duration.ofMillis(200), /* saturatingCount= */ 60, /* concurrency= */ 256);

    assertThat(getSize()).isBetween(60, 90);
  }

  @Test
  void manyDestinationsPermitTheirPacingButNotALongQueueAtTheSource() {
    window.setDestinationCount(59);
    runRounds(Duration.ofMillis(200), /* saturatingCount= */ 400, /* concurrency= */ 2_048);
    assertThat(getSize()).isBetween(1_400, 2_048);

    runRounds(Duration.ofMillis(200), /* saturatingCount= */ 20, /* concurrency= */ 2_048);
    assertThat(getSize()).isLessThan(100);
  }

  @Test
  void oneSlowRoundKeepsTheSizeAndASecondReducesIt() {
    runRounds(Duration.ofMillis(200), /* saturatingCount= */ 200, /* concurrency= */ 1_024);
    int size = getSize();

    runRound(Duration.ofSeconds(2));
    assertThat(getSize()).isEqualTo(size);

    runRound(Duration.ofSeconds(2));
    assertThat(getSize()).isEqualTo(size / 2);
  }

  @Test
  void sizeGrowsByHalfInEachRoundOnALongPath() {
    window.advanceTime(Duration.ofDays(1));
    for (int round = 1; round <= 6; round++) {
      int size = getSize();
      for (int count = 0; count < size; count++) {
        window.recordMove(/* sizeBytes= */ 1, Duration.ofSeconds(1), size);
      }
      assertThat(getSize()).isEqualTo(size * 3 / 2);
    }
  }

  @Test
  void sizeGrowsOnlyAsFarAsItIsUsed() {
    runRounds(Duration.ofMillis(200), /* saturatingCount= */ 1_000, /* concurrency= */ 40);

    assertThat(getSize()).isBetween(40, 60);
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

  /** As when large moves begin to share the source's processors. */
  @Test
  void sizeReturnsAfterTwoReductionsThatDoNotShortenTheMoves() {
    runRounds(Duration.ofMillis(200), /* saturatingCount= */ 600, /* concurrency= */ 2_048);
    int size = getSize();

    for (int round = 0; round < 4; round++) {
      runRound(Duration.ofSeconds(1));
      assertThat(getSize()).isGreaterThanOrEqualTo(size / 4);
    }

    assertThat(getSize()).isEqualTo(size);
  }

  private void runRound(Duration duration) {
    int size = getSize();
    for (int count = 0; count < size; count++) {
      window.recordMove(/* sizeBytes= */ 1, duration, size);
    }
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
        window.recordMove(/* sizeBytes= */ 1, duration, concurrentCount);
      }
    }
  }

  private int getSize() {
    return window.getSize();
  }
}

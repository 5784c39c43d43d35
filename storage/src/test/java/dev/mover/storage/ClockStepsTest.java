package dev.mover.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

final class ClockStepsTest {
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final long END_MILLIS = 7 * DAY_MILLIS;

  private long elapsedMillis;
  private long errorMillis;
  private final ClockSteps steps =
      new ClockSteps(() -> elapsedMillis + errorMillis, () -> elapsedMillis);

  @Test
  void stepDoesNotEndARetentionOrProlongIt() {
    elapsedMillis = DAY_MILLIS;
    errorMillis = 30 * DAY_MILLIS;
    assertThat(steps.isShortened(0, END_MILLIS)).isTrue();

    elapsedMillis = END_MILLIS;
    assertThat(steps.isShortened(0, END_MILLIS)).isFalse();
  }

  @Test
  void retentionThatStartsAfterAStepEndsOnTime() {
    errorMillis = 30 * DAY_MILLIS;
    steps.sampleClocks();

    elapsedMillis = END_MILLIS;
    assertThat(steps.isShortened(errorMillis, errorMillis + END_MILLIS)).isFalse();
  }

  @Test
  void correctionOfAClockThatWasBehindAtTheDeletionDoesNotEndItsRetention() {
    errorMillis = -30 * DAY_MILLIS;
    steps.sampleClocks();
    long startMillis = errorMillis;

    elapsedMillis = DAY_MILLIS;
    errorMillis = 0;
    assertThat(steps.isShortened(startMillis, startMillis + END_MILLIS)).isTrue();
  }
}

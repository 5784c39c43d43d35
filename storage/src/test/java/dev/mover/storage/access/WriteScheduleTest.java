package dev.mover.storage.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class WriteScheduleTest {
  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

  private final WriteSchedule schedule = new WriteSchedule(0);

  @Test
  void inlineDelaysAccumulateUpToTwoSeconds() {
    assertThat(schedule.scheduleInlineWrite(SECOND_NANOS, 0, Duration.ZERO)).hasSeconds(1);
    assertThat(schedule.scheduleInlineWrite(SECOND_NANOS / 2, 0, Duration.ZERO)).hasMillis(1500);
    assertThat(schedule.scheduleInlineWrite(60 * SECOND_NANOS, 0, Duration.ZERO)).hasSeconds(2);
  }

  @Test
  void chainOfOverlappingWritesIsDelayedByTwoSecondsInTotal() {
    Duration totalDelay = Duration.ZERO;
    for (int index = 0; index < 40; index++) {
      totalDelay =
          totalDelay.plus(
              schedule.scheduleInlineWrite(3 * SECOND_NANOS / 4, totalDelay.toNanos(), totalDelay));
    }

    assertThat(totalDelay).hasSeconds(2);
  }

  @Test
  void writeThatWaitedForOverlappingOnesIsStillCharged() {
    assertThat(schedule.scheduleInlineWrite(SECOND_NANOS, 0, Duration.ofSeconds(3))).isZero();
    assertThat(schedule.scheduleInlineWrite(0, 0, Duration.ZERO)).hasSeconds(1);
  }

  @Test
  void payloadWritesAreReleasedTogetherWithinTenSeconds() {
    assertThat(schedule.schedulePayloadWrite(6 * SECOND_NANOS, 0)).isZero();
    assertThat(schedule.schedulePayloadWrite(6 * SECOND_NANOS, SECOND_NANOS)).hasSeconds(5);
    assertThat(schedule.schedulePayloadWrite(6 * SECOND_NANOS, 4 * SECOND_NANOS)).hasSeconds(2);
    assertThat(schedule.schedulePayloadWrite(SECOND_NANOS, 6 * SECOND_NANOS)).hasSeconds(10);
    assertThat(schedule.scheduleInlineWrite(1, 6 * SECOND_NANOS, Duration.ZERO)).hasNanos(1);
    assertThat(schedule.schedulePayloadWrite(SECOND_NANOS, 60 * SECOND_NANOS)).isZero();
  }
}

package dev.mover.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class ErasureScheduleTest {
  private long nowNanos;
  private final ErasureSchedule schedule =
      new ErasureSchedule(
          new Ticker() {
            @Override
            public long read() {
              return nowNanos;
            }
          });

  @Test
  void drainPostponesTheErasureOfOldCopiesButNotThatOfAPurge() {
    schedule.requestErasure();
    nowNanos += ErasureSchedule.DELAY.toNanos();
    assertThat(schedule.pollErasure(/* isDeletingInBulk= */ true)).isFalse();

    schedule.requestUrgentErasure();
    nowNanos += ErasureSchedule.URGENT_DELAY.toNanos();

    assertThat(schedule.pollErasure(/* isDeletingInBulk= */ true)).isTrue();
    nowNanos += Duration.ofDays(1).toNanos();
    assertThat(schedule.pollErasure(/* isDeletingInBulk= */ false)).isFalse();
  }

  @Test
  void drainLeavesOneOfTheFiveMinutesForTheCheckpoint() {
    schedule.requestErasure();
    nowNanos += Duration.ofMinutes(4).toNanos();

    assertThat(schedule.pollErasure(/* isDeletingInBulk= */ true)).isTrue();
  }

  @Test
  void laterRequestsDoNotPostponeAnErasure() {
    schedule.requestErasure();
    nowNanos += ErasureSchedule.DELAY.toNanos() - 1;
    schedule.requestErasure();
    assertThat(schedule.pollErasure(/* isDeletingInBulk= */ false)).isFalse();
    nowNanos++;
    assertThat(schedule.pollErasure(/* isDeletingInBulk= */ false)).isTrue();
  }
}

package dev.mover.runtime.file;

import static dev.mover.runtime.file.GroupSyncPolicy.BUSY_PERIOD_NANOS;
import static dev.mover.runtime.file.GroupSyncPolicy.FSYNC_COST_BYTES;
import static dev.mover.runtime.file.GroupSyncPolicy.MAX_NEGLIGIBLE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GroupSyncPolicyTest {
  private long dirtyBytes = MAX_NEGLIGIBLE_BYTES;
  private final GroupSyncPolicy policy = new GroupSyncPolicy(() -> dirtyBytes, 0);

  @Test
  void extendedPeriodAddsUpRequestsThatAreSecondsApart() {
    dirtyBytes += 1000 * FSYNC_COST_BYTES;
    assertThat(policy.recordDemand(600, true, 0)).isFalse();
    policy.extendBusyPeriod(5 * BUSY_PERIOD_NANOS);
    assertThat(policy.recordDemand(1, true, 0)).isFalse();
    assertThat(policy.recordDemand(600, true, 3 * BUSY_PERIOD_NANOS)).isTrue();
  }

  @Test
  void roundsLastForTheBusyPeriod() {
    assertThat(policy.recordDemand(1, false, 0)).isFalse();
    assertThat(policy.recordDemand(1, true, 0)).isTrue();
    dirtyBytes *= 100;
    assertThat(policy.recordDemand(1, false, BUSY_PERIOD_NANOS - 1)).isTrue();
    assertThat(policy.recordDemand(1, false, BUSY_PERIOD_NANOS)).isFalse();
  }

  @Test
  void roundsBeginWhenTheFsyncsOfOnePeriodHaveCostAsMuchAsTheWriteback() {
    dirtyBytes += 1000 * FSYNC_COST_BYTES;

    assertThat(policy.recordDemand(999, true, 0)).isFalse();
    assertThat(policy.recordDemand(999, true, BUSY_PERIOD_NANOS)).isFalse();
    assertThat(policy.recordDemand(1, true, BUSY_PERIOD_NANOS)).isTrue();
  }
}

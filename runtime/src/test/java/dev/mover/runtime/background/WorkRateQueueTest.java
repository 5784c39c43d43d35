package dev.mover.runtime.background;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

final class WorkRateQueueTest {
  private static final Work WORK = Work.createCharge(1 << 20);
  private static final long STEP_NANOS = 1_000_000;

  private final WorkRateQueue queue = new WorkRateQueue();
  private long nowNanos;

  @Test
  void limitPacesTheWorkUntilItLapses() {
    queue.setLimit(100 << 20);
    queue.setLimit(Double.POSITIVE_INFINITY);
    nowNanos = System.nanoTime();
    // The queue has read the clock earlier, and may have saved up to its burst of 20 ms since.
    assertThat(countAdmissions(Duration.ofMillis(200))).isBetween(20, 23);

    nowNanos += Duration.ofSeconds(1).toNanos();

    assertThat(countAdmissions(Duration.ofMillis(200))).isEqualTo(200);
  }

  /** Offers one unit of work in each step. */
  private int countAdmissions(Duration duration) {
    int admissionCount = 0;
    for (long step = 0; step < duration.toNanos() / STEP_NANOS; step++) {
      nowNanos += STEP_NANOS;
      queue.advanceTime(nowNanos, /* hadWaiters= */ true);
      admissionCount += queue.tryAdmit(WORK) == 0 ? 1 : 0;
    }
    return admissionCount;
  }
}

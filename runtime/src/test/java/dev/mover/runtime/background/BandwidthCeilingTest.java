package dev.mover.runtime.background;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

final class BandwidthCeilingTest {
  private static final long RATE = 1000;

  private final AtomicLong clockNanos = new AtomicLong();
  private final BandwidthCeiling ceiling = new BandwidthCeiling(RATE, clockNanos::get);

  @Test
  void admitsTheRateAndASmallBurstAfterAnyIdleTime() throws InterruptedException {
    advanceClock(Duration.ofHours(1));
    long admittedBytes = 0;
    for (int step = 0; step < 10_000; step++) {
      while (tryCharge(50)) {
        admittedBytes += 50;
      }
      advanceClock(Duration.ofMillis(1));
    }
    assertThat(admittedBytes).isBetween(10 * RATE, 10 * RATE + RATE / 10 + 50);
  }

  @Test
  void correctionsRefundAndAddDebt() throws InterruptedException {
    assertThat(tryCharge(5000)).isTrue();
    assertThat(tryCharge(1)).isFalse();
    ceiling.correctCharge(-5000);
    assertThat(tryCharge(0)).isTrue();
    ceiling.correctCharge(2000);
    advanceClock(Duration.ofMillis(1999));
    assertThat(tryCharge(1)).isFalse();
    advanceClock(Duration.ofMillis(2));
    assertThat(tryCharge(1)).isTrue();
  }

  @Test
  void newRateAppliesToExistingDebt() throws InterruptedException {
    assertThat(tryCharge(100 * RATE)).isTrue();
    ceiling.setRate(100 * RATE);
    advanceClock(Duration.ofSeconds(1));
    assertThat(tryCharge(Integer.MAX_VALUE)).isTrue();
    ceiling.setRate(0);
    assertThat(tryCharge(1)).isTrue();
  }

  @Test
  void flowsTakeTurns() throws InterruptedException {
    assertThat(listAdmissions("bulk", "bulk", "bulk", "changes"))
        .containsExactly("bulk", "changes", "bulk", "bulk");
  }

  @Test
  void flowGetsTurnsInProportionToItsWeight() throws InterruptedException {
    ceiling.setWeight("busy", 2.5);

    assertThat(listAdmissions("idle", "idle", "other", "busy", "busy", "busy", "busy"))
        .containsExactly("busy", "busy", "idle", "other", "busy", "busy", "idle");
  }

  /** Queues one request for each of {@code flowIds}, and returns the order of their admissions. */
  private List<String> listAdmissions(String... flowIds) throws InterruptedException {
    assertThat(tryCharge(RATE)).isTrue();
    BlockingQueue<String> admitted = new LinkedBlockingQueue<>();
    for (String flowId : flowIds) {
      Thread waiter =
          Thread.ofPlatform()
              .start(
                  () -> {
                    try {
                      if (ceiling.tryCharge(flowId, RATE, Duration.ofMinutes(1))) {
                        admitted.add(flowId);
                      }
                    } catch (InterruptedException e) {
                      throw new AssertionError(e);
                    }
                  });
      while (waiter.getState() != Thread.State.TIMED_WAITING) {
        Thread.onSpinWait();
      }
    }
    List<String> order = new ArrayList<>();
    while (order.size() < flowIds.length) {
      ceiling.correctCharge(-RATE);
      order.add(admitted.take());
    }
    return order;
  }

  private boolean tryCharge(long byteCount) throws InterruptedException {
    return ceiling.tryCharge("flow", byteCount, Duration.ZERO);
  }

  private void advanceClock(Duration duration) {
    clockNanos.addAndGet(duration.toNanos());
  }
}

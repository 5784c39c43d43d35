package dev.mover.volume.nbd;

import static dev.mover.volume.nbd.HoldClock.Kind.READ;
import static dev.mover.volume.nbd.HoldClock.Kind.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class HoldClockTest {
  private long nowSeconds;
  private final HoldClock clock = new HoldClock(Duration.ofMinutes(2), () -> toNanos(nowSeconds));

  @Test
  void timeBehindFailedRequestsCounts() {
    ArrivalTimes arrivals = new ArrivalTimes();
    HoldClock.Hold first = clock.startHold(READ, 0);
    arrivals.addSample(56, toNanos(5));
    nowSeconds = 120;
    first.close();

    assertExpiry(clock.startHold(WRITE, arrivals.takeArrivalNanos(28, toNanos(120))), 125);
    assertExpiry(clock.startHold(WRITE, arrivals.takeArrivalNanos(56, toNanos(120))), 240);
  }

  @Test
  void timeBehindCompletedRequestsOfTheSameKindDoesNotCount() {
    HoldClock.Hold read = clock.startHold(READ, 0);
    HoldClock.Hold queuedRead = clock.startHold(READ, 0);
    HoldClock.Hold write = clock.startHold(WRITE, 0);
    nowSeconds = 50;

    read.recordProgress();

    assertExpiry(queuedRead, 170);
    assertExpiry(write, 120);
  }

  @Test
  void waitingForTheClientDoesNotCount() {
    clock.startHold(READ, 0).close();
    nowSeconds = 300;
    HoldClock.Hold write = clock.startHold(WRITE, 0);
    assertExpiry(write, 420);
    nowSeconds = 340;

    write.excludeUpload(toNanos(30));

    assertExpiry(write, 450);
  }

  private static void assertExpiry(HoldClock.Hold hold, long expectedSeconds) {
    assertThat(hold.computeDeadline().expiryNanos()).isEqualTo(toNanos(expectedSeconds));
  }

  private static long toNanos(long seconds) {
    return TimeUnit.SECONDS.toNanos(seconds);
  }
}

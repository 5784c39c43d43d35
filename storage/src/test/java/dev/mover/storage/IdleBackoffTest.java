package dev.mover.storage;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IdleBackoffTest {
  @Test
  void intervalsGrowOnlyWithoutNewEntriesAndPendingWork() {
    IdleBackoff backoff = new IdleBackoff();
    assertThat(backoff.computeIntervalFactor(7, false, SECONDS.toNanos(100))).isOne();
    assertThat(backoff.computeIntervalFactor(7, false, SECONDS.toNanos(129))).isOne();
    assertThat(backoff.computeIntervalFactor(7, false, SECONDS.toNanos(130))).isEqualTo(5);
    assertThat(backoff.computeIntervalFactor(7, true, SECONDS.toNanos(131))).isOne();
    assertThat(backoff.computeIntervalFactor(8, false, SECONDS.toNanos(200))).isOne();
  }
}

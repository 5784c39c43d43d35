package dev.mover.runtime.time;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IdleBackoffTest {
  @Test
  void intervalsGrowOnlyWithoutNewEntriesAndPendingWork() {
    IdleBackoff backoff = new IdleBackoff();
    assertThat(backoff.computeMinInterval(7, false, SECONDS.toNanos(100))).isZero();
    assertThat(backoff.computeMinInterval(7, false, SECONDS.toNanos(129))).isZero();
    assertThat(backoff.computeMinInterval(7, false, SECONDS.toNanos(130))).hasSeconds(5);
    assertThat(backoff.computeMinInterval(7, true, SECONDS.toNanos(131))).isZero();
    assertThat(backoff.computeMinInterval(8, false, SECONDS.toNanos(200))).isZero();
  }
}

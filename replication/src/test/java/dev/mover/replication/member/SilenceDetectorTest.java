package dev.mover.replication.member;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SilenceDetectorTest {
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration MIN_SILENCE = Duration.ofMillis(200);

  private final SilenceDetector detector = new SilenceDetector(LEADER_TIMEOUT);

  @Test
  void timeoutStartsLongAndFallsToItsMinimum() {
    assertThat(measureTimeout()).isBetween(Duration.ofMillis(800), Duration.ofSeconds(1));
    receiveInputFor(Duration.ofSeconds(15));
    assertThat(measureTimeout()).isEqualTo(MIN_SILENCE);
  }

  @Test
  void roundTripsOf25MillisecondsKeepTheMinimum() {
    receiveInputFor(Duration.ofSeconds(15));
    detector.recordDelay(Duration.ofMillis(25).toNanos());
    assertThat(measureTimeout()).isEqualTo(MIN_SILENCE);
  }

  @Test
  void delayRaisesTheTimeoutUntilItIsForgotten() {
    receiveInputFor(Duration.ofSeconds(15));
    detector.recordDelay(Duration.ofMillis(300).toNanos());
    assertThat(measureTimeout()).isBetween(Duration.ofMillis(750), Duration.ofMillis(950));
    receiveInputFor(Duration.ofSeconds(15));
    assertThat(measureTimeout()).isEqualTo(MIN_SILENCE);
  }

  @Test
  void freezeOfTheObserverNeitherExpiresTheLeaderNorRaisesTheTimeout() {
    receiveInputFor(Duration.ofSeconds(15));
    detector.recordDelay(Duration.ofMinutes(1).toNanos());
    detector.recordTick(/* hasInput= */ false);
    assertThat(detector.isLeaderSilent()).isFalse();
    assertThat(measureTimeout()).isEqualTo(MIN_SILENCE);
  }

  private void receiveInputFor(Duration duration) {
    for (long count = duration.dividedBy(detector.getTick()); count > 0; count--) {
      detector.recordTick(/* hasInput= */ true);
    }
  }

  private Duration measureTimeout() {
    while (!detector.isLeaderSilent()) {
      detector.recordTick(/* hasInput= */ false);
    }
    return detector.getSilence();
  }
}

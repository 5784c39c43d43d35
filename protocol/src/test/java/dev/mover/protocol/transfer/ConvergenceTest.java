package dev.mover.protocol.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ConvergenceTest {
  private static final long MIB = 1 << 20;
  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

  private final Convergence convergence = new Convergence();

  @Test
  void growthAboveTheCopyRateLimitsWritersDuringThePass() {
    recordGrowth(0, 1000, 0);
    recordGrowth(9, 1900, 90);
    assertThat(convergence.getWriterLimitBytesPerSecond()).isZero();
    recordGrowth(10, 2000, 100);
    assertThat(convergence.getWriterLimitBytesPerSecond()).isEqualTo(5 * MIB);
    recordGrowth(110, 2500, 1100);
    assertThat(convergence.getWriterLimitBytesPerSecond()).isEqualTo(5 * MIB);
  }

  @Test
  void aBurstLateInALongCopyThrottlesNoWriter() {
    recordGrowth(0, 40_000, 0);
    recordGrowth(1000, 40_000, 10_000);
    recordGrowth(1010, 41_000, 10_100);
    assertThat(convergence.getWriterLimitBytesPerSecond()).isZero();
  }

  @Test
  void restoresThatDoNotShrinkLimitWritersAndAreThenReported() {
    convergence.recordObsoleteRestore(100 * MIB, SECOND_NANOS);
    // The first of these shrinks, and the other four are within the grace period.
    for (int count = 0; count < 5; count++) {
      convergence.recordObsoleteRestore(16 * MIB, SECOND_NANOS);
    }
    assertThat(convergence.getWriterLimitBytesPerSecond()).isZero();
    for (long expectedLimit = 8 * MIB; expectedLimit >= MIB; expectedLimit /= 2) {
      assertThat(convergence.cannotConverge()).isFalse();
      convergence.recordObsoleteRestore(16 * MIB, SECOND_NANOS);
      assertThat(convergence.getWriterLimitBytesPerSecond()).isEqualTo(expectedLimit);
    }
    assertThat(convergence.cannotConverge()).isTrue();

    convergence.recordObsoleteRestore(4 * MIB, SECOND_NANOS);
    assertThat(convergence.cannotConverge()).isFalse();
    assertThat(convergence.getWriterLimitBytesPerSecond()).isEqualTo(MIB);
  }

  @Test
  void aRemainderThatGrowsUnderALimitIsReportedAfterOnePass() {
    convergence.recordRemainder(8 * MIB, 0);
    convergence.recordRemainder(60 * MIB, 8 * SECOND_NANOS);
    assertThat(convergence.cannotConverge()).isFalse();
    convergence.recordRemainder(120 * MIB, 68 * SECOND_NANOS);
    assertThat(convergence.cannotConverge()).isTrue();
    convergence.recordRemainder(8 * MIB, 83 * SECOND_NANOS);
    assertThat(convergence.cannotConverge()).isFalse();
  }

  @Test
  void droppedChangesLimitWritersAndAreThenReported() {
    convergence.recordRemainder(40 * MIB, 32 * SECOND_NANOS);
    convergence.recordDroppedChanges(48 * MIB, 48 * SECOND_NANOS);
    assertThat(convergence.getWriterLimitBytesPerSecond()).isEqualTo(MIB / 2);
    assertThat(convergence.cannotConverge()).isFalse();

    convergence.recordRemainder(0, 64 * SECOND_NANOS);
    convergence.recordRemainder(44 * MIB, 80 * SECOND_NANOS);
    convergence.recordDroppedChanges(48 * MIB, 48 * SECOND_NANOS);
    assertThat(convergence.cannotConverge()).isTrue();
  }

  @Test
  void aFailedCutoverDoesNotRepeatTheReductions() {
    for (int count = 0; count < 5; count++) {
      convergence.recordObsoleteRestore(64 * MIB, 8 * SECOND_NANOS);
    }
    convergence.reset();
    assertThat(convergence.getWriterLimitBytesPerSecond()).isZero();
    assertThat(convergence.cannotConverge()).isFalse();

    convergence.recordObsoleteRestore(64 * MIB, 8 * SECOND_NANOS);
    assertThat(convergence.getWriterLimitBytesPerSecond()).isEqualTo(4 * MIB);
    assertThat(convergence.cannotConverge()).isTrue();
  }

  private void recordGrowth(int timeSeconds, long sourceMib, long transferredMib) {
    convergence.addTransferredBytes(transferredMib * MIB - convergence.getTransferredBytes());
    convergence.recordGrowth(sourceMib * MIB, timeSeconds * SECOND_NANOS);
  }
}

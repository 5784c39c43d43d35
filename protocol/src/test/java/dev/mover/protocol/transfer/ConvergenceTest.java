package dev.mover.protocol.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ConvergenceTest {
  private static final long MIB = 1 << 20;
  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

  private final Convergence convergence = new Convergence();
  private long nowNanos;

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
    recordObsoleteRestore(100, 1);
    // The first of these shrinks, and the other four are within the grace period.
    for (int count = 0; count < 5; count++) {
      recordObsoleteRestore(16, 1);
    }
    assertThat(convergence.getWriterLimitBytesPerSecond()).isZero();
    for (long expectedLimit = 8 * MIB; expectedLimit >= MIB; expectedLimit /= 2) {
      assertThat(cannotConverge()).isFalse();
      recordObsoleteRestore(16, 1);
      assertThat(convergence.getWriterLimitBytesPerSecond()).isEqualTo(expectedLimit);
    }
    assertThat(cannotConverge()).isTrue();

    recordObsoleteRestore(4, 1);
    assertThat(cannotConverge()).isTrue();
    recordObsoleteRestore(1, 1);
    assertThat(cannotConverge()).isFalse();
    assertThat(convergence.getWriterLimitBytesPerSecond()).isEqualTo(MIB);
  }

  @Test
  void aRemainderThatGrowsUnderALimitIsReportedAfterOnePass() {
    recordRemainder(8, 0);
    recordRemainder(60, 8);
    assertThat(cannotConverge()).isFalse();
    recordRemainder(120, 68);
    assertThat(cannotConverge()).isTrue();
    recordRemainder(8, 83);
    assertThat(cannotConverge()).isTrue();
    convergence.recordRaisedBandwidth();
    assertThat(cannotConverge()).isFalse();
  }

  @Test
  void droppedChangesLimitWritersAndAreThenReported() {
    recordRemainder(40, 32);
    recordDroppedChanges(48, 48);
    assertThat(convergence.getWriterLimitBytesPerSecond()).isEqualTo(MIB / 2);
    assertThat(cannotConverge()).isFalse();

    recordRemainder(0, 64);
    recordRemainder(44, 80);
    recordDroppedChanges(48, 48);
    assertThat(cannotConverge()).isTrue();
  }

  @Test
  void aFailedCutoverDoesNotRepeatTheReductions() {
    for (int count = 0; count < 5; count++) {
      recordObsoleteRestore(64, 8);
    }
    convergence.reset();
    assertThat(convergence.getWriterLimitBytesPerSecond()).isZero();
    assertThat(cannotConverge()).isTrue();

    recordObsoleteRestore(64, 8);
    assertThat(convergence.getWriterLimitBytesPerSecond()).isEqualTo(4 * MIB);
    assertThat(cannotConverge()).isTrue();
  }

  /** The cycle of a volume of 8 MiB under a bandwidth limit of 1 MiB/s. */
  @Test
  void warningOutlastsTheShrinkingPassesOfARepeatedRestore() {
    recordRemainder(40, 32);
    recordDroppedChanges(48, 48);
    for (int cycle = 0; cycle < 4; cycle++) {
      long startSeconds = nowNanos / SECOND_NANOS;
      recordRemainder(0, startSeconds + 16);
      assertThat(cannotConverge()).isEqualTo(cycle > 0);
      recordRemainder(44, startSeconds + 32);
      assertThat(cannotConverge()).isEqualTo(cycle > 0);
      nowNanos = startSeconds * SECOND_NANOS;
      recordDroppedChanges(48, 48);
    }

    recordRemainder(0, nowNanos / SECOND_NANOS + 96);
    assertThat(cannotConverge()).isFalse();
  }

  @Test
  void writersThatKeepToTheirLimitAreNotReportedWhileTheCopySlows() {
    long remainingMib = 1024;
    recordRemainder(remainingMib, 0);
    recordRemainder(remainingMib, 10);
    for (int pass = 0; pass < 5; pass++) {
      // Each pass is as slow as the writers' limit, so it leaves a remainder of its own size.
      long passSeconds = remainingMib * MIB / convergence.getWriterLimitBytesPerSecond();
      recordRemainder(++remainingMib, nowNanos / SECOND_NANOS + passSeconds);
      assertThat(cannotConverge()).isFalse();
    }
  }

  private boolean cannotConverge() {
    return convergence.cannotConverge(nowNanos);
  }

  private void recordRemainder(long remainingMib, long timeSeconds) {
    nowNanos = timeSeconds * SECOND_NANOS;
    convergence.recordRemainder(remainingMib * MIB, nowNanos);
  }

  private void recordObsoleteRestore(long copiedMib, long elapsedSeconds) {
    nowNanos += elapsedSeconds * SECOND_NANOS;
    convergence.recordObsoleteRestore(copiedMib * MIB, elapsedSeconds * SECOND_NANOS, nowNanos);
  }

  private void recordDroppedChanges(long copiedMib, long elapsedSeconds) {
    nowNanos += elapsedSeconds * SECOND_NANOS;
    convergence.recordDroppedChanges(copiedMib * MIB, elapsedSeconds * SECOND_NANOS, nowNanos);
  }

  private void recordGrowth(int timeSeconds, long sourceMib, long transferredMib) {
    convergence.addTransferredBytes(transferredMib * MIB - convergence.getTransferredBytes());
    convergence.recordGrowth(sourceMib * MIB, timeSeconds * SECOND_NANOS);
  }
}

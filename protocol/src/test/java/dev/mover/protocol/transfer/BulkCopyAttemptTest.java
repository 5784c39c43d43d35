package dev.mover.protocol.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.RestoreProgress;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The leader is a, and c is the last to finish. */
class BulkCopyAttemptTest {
  private static final RestoreProgress SUCCESS =
      RestoreProgress.newBuilder().setFinished(true).build();
  private static final List<NodeAddress> VOTERS =
      Stream.of("a", "b", "c")
          .map(id -> NodeAddress.newBuilder().setNodeId(id).setAddress(id + ":1").build())
          .toList();
  private static final Duration FULL_GRACE = Duration.ofSeconds(2);
  private static final Duration SHORT_GRACE = Duration.ofMillis(50);

  private final MemberLags lags = new MemberLags();
  private final LateRelay lateRelay = new LateRelay();
  private final Convergence convergence = new Convergence();
  private long nowNanos;

  @Test
  void slowLeaderIsNeverLeftOut() {
    lateRelay.recordLateness("a:1", nowNanos);
    BulkCopyAttempt attempt = createAttempt();
    attempt.acceptProgress("b", SUCCESS, nowNanos);
    attempt.acceptProgress("c", SUCCESS, nowNanos);
    assertThat(attempt.findOutcome(Duration.ofDays(1).toNanos())).isEmpty();
  }

  @Test
  void memberOfALongCopyGetsAsLongAgain() {
    BulkCopyAttempt attempt = createAttempt();
    advanceTime(Duration.ofSeconds(80));
    assertThat(finishMajority(attempt)).isEqualTo(Duration.ofSeconds(80));
    assertThat(attempt.findOutcome(nowNanos)).isEmpty();
    advanceTime(Duration.ofSeconds(80));
    assertThat(attempt.findOutcome(nowNanos))
        .hasValueSatisfying(
            outcome ->
                assertThat(((BulkCopyOutcome.Copied) outcome).members())
                    .containsOnlyKeys("a", "b"));
  }

  @Test
  void memberThatLagsRepeatedlyGetsAShortGraceUntilItKeepsUp() {
    for (int index = 0; index < 4; index++) {
      assertThat(runAttempt(Duration.ofMillis(500))).isEqualTo(FULL_GRACE);
    }
    assertThat(runAttempt(Duration.ofMillis(10))).isEqualTo(SHORT_GRACE);
    assertThat(runAttempt(Duration.ofMillis(10))).isEqualTo(FULL_GRACE);
  }

  @ParameterizedTest
  @CsvSource({"400, 50", "600, 80000"})
  void memberWithLessThanHalfOfTheBytesGetsAShortGrace(long mebibytes, long expectedGraceMillis) {
    BulkCopyAttempt attempt = createAttempt();
    advanceTime(Duration.ofSeconds(80));
    attempt.acceptProgress("c", createProgress(mebibytes).build(), nowNanos);
    attempt.acceptProgress("a", createProgress(1_000).setFinished(true).build(), nowNanos);
    attempt.acceptProgress("b", createProgress(1_000).setFinished(true).build(), nowNanos);

    assertThat(Duration.ofNanos(attempt.getTimeoutNanos(nowNanos))).hasMillis(expectedGraceMillis);
  }

  @Test
  void leaderHasASuccessorOnlyWhileAMajorityIsFarAhead() {
    BulkCopyAttempt attempt = createAttempt();
    attempt.acceptProgress("a", createProgress(10).build(), nowNanos);
    attempt.acceptProgress("b", createProgress(100).build(), nowNanos);
    attempt.acceptProgress("c", createProgress(110).build(), nowNanos);
    assertThat(attempt.findSuccessor(nowNanos)).isEmpty();

    advanceTime(Duration.ofSeconds(5));
    assertThat(attempt.findSuccessor(nowNanos)).contains("c");

    RestoreProgress failure = createProgress(100).setFinished(true).setFailure("full").build();
    attempt.acceptProgress("b", failure, nowNanos);
    assertThat(attempt.findSuccessor(nowNanos)).isEmpty();
  }

  @Test
  void leaderHasASuccessorLongAfterTheOthersFinishedASmallCopy() {
    BulkCopyAttempt attempt = createAttempt();
    attempt.acceptProgress("b", SUCCESS, nowNanos);
    attempt.acceptProgress("c", SUCCESS, nowNanos);
    advanceTime(Duration.ofSeconds(9));
    assertThat(attempt.findSuccessor(nowNanos)).isEmpty();

    advanceTime(Duration.ofSeconds(1));
    assertThat(attempt.findSuccessor(nowNanos)).contains("b");
  }

  @ParameterizedTest
  @CsvSource({"100, 900", "600, 0"})
  void onlyAMemberThatIsFarBehindCountsAsLagging(long mebibytes, long expectedMebibytes) {
    BulkCopyAttempt attempt = createAttempt();
    advanceTime(Duration.ofSeconds(5));
    attempt.acceptProgress("a", createProgress(1_000).build(), nowNanos);
    attempt.acceptProgress("b", createProgress(1_000).build(), nowNanos);
    attempt.acceptProgress("c", createProgress(mebibytes).build(), nowNanos);

    assertThat(convergence.getLaggingBytes()).isEqualTo(expectedMebibytes << 20);
  }

  @Test
  void lateRelayGetsAShortGrace() {
    lateRelay.recordLateness("c:1", nowNanos);
    assertThat(runAttempt(Duration.ZERO)).isEqualTo(SHORT_GRACE);
  }

  @Test
  void stalledMemberGetsNoFurtherRestoreUntilItsBacklogShrinks() {
    BulkCopyAttempt first = createAttempt();
    assertThat(finishMajority(first)).isEqualTo(FULL_GRACE);
    advanceTime(FULL_GRACE);
    for (int count = 1; count < 64; count++) {
      assertThat(lags.isBacklogFull("c", nowNanos)).isFalse();
      assertThat(finishMajority(createAttempt())).isEqualTo(SHORT_GRACE);
    }
    assertThat(lags.isBacklogFull("c", nowNanos)).isTrue();
    first.acceptProgress("c", SUCCESS, nowNanos);
    assertThat(lags.isBacklogFull("c", nowNanos)).isFalse();
  }

  /** Returns the grace period that c got. */
  private Duration runAttempt(Duration lag) {
    BulkCopyAttempt attempt = createAttempt();
    Duration grace = finishMajority(attempt);
    advanceTime(lag);
    attempt.acceptProgress("c", SUCCESS, nowNanos);
    return grace;
  }

  private Duration finishMajority(BulkCopyAttempt attempt) {
    attempt.acceptProgress("a", SUCCESS, nowNanos);
    attempt.acceptProgress("b", SUCCESS, nowNanos);
    return Duration.ofNanos(attempt.getTimeoutNanos(nowNanos));
  }

  private static RestoreProgress.Builder createProgress(long mebibytes) {
    return RestoreProgress.newBuilder().setTransferredBytes(mebibytes << 20);
  }

  private BulkCopyAttempt createAttempt() {
    return new BulkCopyAttempt(VOTERS, "a", convergence, lags, lateRelay, nowNanos);
  }

  private void advanceTime(Duration duration) {
    nowNanos += duration.toNanos();
  }
}

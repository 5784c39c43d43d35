package dev.mover.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class OpenLoopTest {
  private static final Set<OperationKind> KINDS = Set.of(OperationKind.PUSH);
  private final Timeline timeline = new Timeline(Map::of);

  @Test
  void arrivalsContinueWhileEarlierOperationsAreBlocked() throws InterruptedException {
    CountDownLatch started = new CountDownLatch(100);
    OpenLoop.Arrival blocking =
        new OpenLoop.Arrival(
            KINDS,
            () -> {
              started.countDown();
              assertThat(Uninterruptibles.awaitUninterruptibly(started, Duration.ofSeconds(60)))
                  .isTrue();
            });
    try (OpenLoop _ = new OpenLoop(1000, 1, timeline, (_, _) -> blocking)) {
      assertThat(started.await(60, TimeUnit.SECONDS)).isTrue();
    }
    LatencyRecorder.Summary summary = summarizePushes();
    assertThat(summary.offeredCount()).isGreaterThanOrEqualTo(100);
    assertThat(summary.failedCount()).isZero();
  }

  @Test
  void lateStartsAndFailuresBothMissTheDeadline() {
    MeasurementWindow window = timeline.getWindow();
    window.measureOperation(System.nanoTime() - Duration.ofSeconds(3).toNanos(), KINDS, () -> {});
    window.measureOperation(
        System.nanoTime(),
        KINDS,
        () -> {
          throw new IOException("injected failure");
        });
    LatencyRecorder.Summary summary = summarizePushes();
    assertThat(summary.lateCount()).isEqualTo(1);
    assertThat(summary.failedCount()).isEqualTo(1);
    assertThat(summary.computeOnTimePercent()).isZero();
  }

  @Test
  void anUnsentOperationFailsAndIsReportedSeparately() {
    timeline.getWindow().recordUnsentOperation(KINDS);

    assertThat(timeline.endPhase().createResult().describeFailures())
        .startsWith("1 operations failed, of which 1 were never sent");
  }

  @Test
  void deadlineAllowsOneMissPerThousand() {
    assertThat(new LatencyRecorder.Summary(2000, 1, 1, 0, 0, 0, 0, 0).meetsDeadline()).isTrue();
    assertThat(new LatencyRecorder.Summary(1999, 1, 1, 0, 0, 0, 0, 0).meetsDeadline()).isFalse();
    assertThat(new LatencyRecorder.Summary(0, 0, 0, 0, 0, 0, 0, 0).meetsDeadline()).isFalse();
  }

  private LatencyRecorder.Summary summarizePushes() {
    return timeline.endPhase().createResult().getSummary(OperationKind.PUSH);
  }
}

package dev.mover.protocol.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.transfer.BatchSenders.Request;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class BatchSendersTest {
  private static final Duration SHORT_DURATION = Duration.ofMillis(10);

  private final BatchSenders senders =
      new BatchSenders(new SenderSelector(), List.of("leader", "first", "second"), "leader", 0);
  private int missingCount = 64;
  private long nowNanos;

  @Test
  void promptFollowerEndsTheSearchAlthoughSomeCopiesFail() {
    assertThat(answerRequest(60, SHORT_DURATION).sender()).isEqualTo("first");

    assertThat(senders.hasNext()).isFalse();
  }

  @Test
  void followersTakeTurnsAtTheirTimeLimit() {
    for (String expectedSender : List.of("first", "second", "first", "second")) {
      assertThat(senders.hasNext()).isTrue();
      Request request = answerRequest(16, BatchSenders.TIME_LIMIT);
      assertThat(request.sender()).isEqualTo(expectedSender);
      assertThat(request.timeLimit()).isEqualTo(BatchSenders.TIME_LIMIT);
    }

    assertThat(senders.hasNext()).isFalse();
  }

  @Test
  void lastFollowerHasNoTimeLimitAndPrecedesTheLeader() {
    assertThat(answerRequest(4, BatchSenders.TIME_LIMIT).sender()).isEqualTo("first");
    assertThat(answerRequest(0, BatchSenders.TIME_LIMIT).sender()).isEqualTo("second");

    Request request = answerRequest(1, BatchSenders.TIME_LIMIT);

    assertThat(request.sender()).isEqualTo("first");
    assertThat(request.timeLimit()).isZero();
    assertThat(answerRequest(0, SHORT_DURATION).sender()).isEqualTo("leader");
    assertThat(senders.hasNext()).isFalse();
  }

  private Request answerRequest(int sentCount, Duration duration) {
    Request request = senders.beginRequest(missingCount, nowNanos);
    missingCount -= sentCount;
    nowNanos += duration.toNanos();
    senders.endRequest(request, missingCount, nowNanos);
    return request;
  }
}

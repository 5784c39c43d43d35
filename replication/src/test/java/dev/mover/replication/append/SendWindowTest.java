package dev.mover.replication.append;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.replication.proto.AppendResponse;
import org.junit.jupiter.api.Test;

class SendWindowTest {
  private final SendWindow window = new SendWindow();

  @Test
  void pipelinesUpToItsLimitsAfterTheFirstAcceptedRequest() {
    long first = window.recordRequest(0, 1, 0);
    assertThat(window.permitsEntries(0)).isFalse();
    window.recordResponse(createResponse(first).build());

    for (int count = 0; count < SendWindow.MAX_REQUEST_COUNT; count++) {
      assertThat(window.permitsEntries(0)).isTrue();
      sendEntry(1);
      assertThat(window.permitsEntries(SendWindow.MAX_BYTES)).isFalse();
    }

    assertThat(window.permitsEntries(0)).isFalse();
    assertThat(window.getSentIndex(1)).isEqualTo(1 + SendWindow.MAX_REQUEST_COUNT);
  }

  @Test
  void followerThatDoesNotMergeGetsOneRequestAtATime() {
    window.recordResponse(createResponse(sendEntry(0)).setMergesRequests(false).build());
    sendEntry(1);

    assertThat(window.permitsEntries(0)).isFalse();
  }

  @Test
  void rejectedPipelineIsResentOnce() {
    window.recordResponse(createResponse(sendEntry(0)).build());
    sendEntry(1);
    long second = sendEntry(1);
    long third = sendEntry(1);

    window.recordResponse(createResponse(second).setSuccess(false).build());
    assertThat(window.getSentIndex(1)).isEqualTo(1);
    assertThat(window.permitsEntries(0)).isTrue();
    sendEntry(1);
    window.recordResponse(createResponse(third).setSuccess(false).build());

    assertThat(window.permitsEntries(0)).isFalse();
  }

  @Test
  void heartbeatRevealsTheLossOfTheLastRequest() {
    window.recordResponse(createResponse(sendEntry(0)).build());
    sendEntry(1);
    long probeNanos = SendWindow.PROBE_INTERVAL.toNanos();
    assertThat(window.permitsHeartbeat(probeNanos - 1)).isFalse();
    assertThat(window.permitsHeartbeat(probeNanos)).isTrue();

    window.recordResponse(createResponse(window.recordRequest(1, 0, probeNanos)).build());

    assertThat(window.getSentIndex(1)).isEqualTo(1);
  }

  @Test
  void blockedFollowerGetsNoEntriesUntilItAcceptsTheWithheldOnes() {
    long sequence = sendEntry(0);
    window.recordResponse(createResponse(sequence).setBlocked(true).build());
    assertThat(window.permitsEntries(0)).isFalse();

    window.recordResponse(createResponse(sequence).build());

    assertThat(window.permitsEntries(0)).isTrue();
  }

  @CanIgnoreReturnValue
  private long sendEntry(long acknowledgedIndex) {
    return window.recordRequest(window.getSentIndex(acknowledgedIndex), 1, 0);
  }

  private static AppendResponse.Builder createResponse(long sequence) {
    return AppendResponse.newBuilder()
        .setSuccess(true)
        .setMergesRequests(true)
        .setFlowSequence(sequence);
  }
}

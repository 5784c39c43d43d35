package dev.mover.storage.peer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class NamespaceGroupTest {
  private final NamespaceGroup group = new NamespaceGroup("storage-1", /* client= */ null);

  @Test
  void ignoresGatewayLatencyWithinTheAllowance() {
    recordGatewayLatencies(50);

    assertThat(group.getWriteLatencyMillis()).isZero();
  }

  @Test
  void reportsGatewayLatencyAboveTheAllowance() {
    recordGatewayLatencies(2_000);

    assertThat(group.getWriteLatencyMillis()).isBetween(75L, 1_950L);
  }

  private void recordGatewayLatencies(long latencyMillis) {
    for (int index = 0; index < 200; index++) {
      group.recordGatewayLatency(latencyMillis);
    }
  }
}

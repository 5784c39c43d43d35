package dev.mover.gateway.api.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.gateway.api.cluster.LossView.Outcome;
import dev.mover.gateway.api.cluster.LossView.ResourceLoss;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.ResourceSpec;
import dev.mover.protocol.Route;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LossViewTest {
  private static final long REBUILT_AT_MILLIS = 5_000;
  private static final Route COPY = Route.newBuilder().setNamespace("ns-2").setEpoch(2).build();
  private static final ResourceRecord RESTORED_RESOURCE =
      ResourceRecord.newBuilder()
          .setSpec(ResourceSpec.newBuilder().setKind(ResourceKind.REPOSITORY))
          .setCreatedAtMillis(REBUILT_AT_MILLIS)
          .build();

  /** A restored move has the time of the rebuild, or the earlier one of its source's Retire. */
  @ParameterizedTest
  @ValueSource(longs = {REBUILT_AT_MILLIS, REBUILT_AT_MILLIS - 1_000})
  void copyOfARestoredMoveHasNoCopiedTime(long moveTimeMillis) {
    ResourceLoss loss = ResourceLoss.ofRecovered(RESTORED_RESOURCE, COPY, moveTimeMillis);

    assertThat(loss.outcome()).isEqualTo(Outcome.RECOVERED);
    assertThat(loss.copiedAtMillis()).isNull();
    assertThat(loss.getAgeMillis()).isNull();
    assertThat(loss.detail()).endsWith("in ns-2, whose age is unknown");
  }

  @Test
  void copyOfALaterMoveHasItsCopiedTime() {
    ResourceLoss loss = ResourceLoss.ofRecovered(RESTORED_RESOURCE, COPY, REBUILT_AT_MILLIS + 1);

    assertThat(loss.copiedAtMillis()).isEqualTo(REBUILT_AT_MILLIS + 1);
  }
}

package dev.mover.storage.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WriteGateTest {
  private static final Duration LONG_TIMEOUT = Duration.ofHours(1);
  private static final Duration JOIN_TIMEOUT = Duration.ofMinutes(1);

  private final WriteGate gate = new WriteGate();

  @ParameterizedTest
  @CsvSource({"SEALED, 2", "PAUSED, 2", "ACTIVE, 0"})
  void blocksBatchesUntilSealPauseOrAbort(CopyState state, long pinEpoch)
      throws InterruptedException {
    assertThat(gate.tryClose(2, LONG_TIMEOUT)).isTrue();
    gate.acceptRecord(createRecord(CopyState.ACTIVE, 2));
    Thread writer = startBlockedThread(gate::beginBatch);

    gate.acceptRecord(createRecord(state, pinEpoch));

    assertThat(writer.join(JOIN_TIMEOUT)).isTrue();
  }

  @Test
  void closingWaitsForTheBatchInProgress() throws InterruptedException {
    gate.beginBatch();
    Thread closer = startBlockedThread(() -> assertThat(gate.tryClose(2, LONG_TIMEOUT)).isTrue());

    gate.endBatch();

    assertThat(closer.join(JOIN_TIMEOUT)).isTrue();
  }

  @Test
  void opensAfterTheTimeoutAndClosesOncePerMove() throws InterruptedException {
    assertThat(gate.tryClose(2, Duration.ofMillis(1))).isTrue();

    assertThat(Thread.startVirtualThread(gate::beginBatch).join(JOIN_TIMEOUT)).isTrue();
    gate.endBatch();
    assertThat(gate.tryClose(2, LONG_TIMEOUT)).isFalse();
    assertThat(gate.tryClose(3, LONG_TIMEOUT)).isTrue();
  }

  private static Thread startBlockedThread(Runnable action) throws InterruptedException {
    Thread thread = Thread.ofPlatform().daemon().start(action);
    while (thread.getState() != Thread.State.TIMED_WAITING) {
      assertThat(thread.join(Duration.ofMillis(1))).as("ended without blocking").isFalse();
    }
    return thread;
  }

  private static CopyRecord createRecord(CopyState state, long pinEpoch) {
    return CopyRecord.newBuilder().setState(state).setPinEpoch(pinEpoch).build();
  }
}

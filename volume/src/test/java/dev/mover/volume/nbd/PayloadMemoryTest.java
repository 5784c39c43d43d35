package dev.mover.volume.nbd;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryReservation;
import dev.mover.volume.nbd.PayloadMemory.Direction;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A full namespace holds its writes, and their memory, while it still serves reads. */
final class PayloadMemoryTest {
  private static final int MIB = 1 << 20;

  private final MemoryBudget budget = new MemoryBudget(3L << 30);

  @Test
  void heldWritesLeaveMemoryForTheLongestReadOfTheirNamespace() {
    holdWrites("ns-1");

    assertThat(tryReserveRead("ns-1", NbdProtocol.MAX_PAYLOAD_BYTES)).isNotNull();
    assertThat(tryReserveRead("ns-2", NbdProtocol.MAX_PAYLOAD_BYTES)).isNotNull();
  }

  @Test
  @ExpectedToFail(
      value = "held-writes-block-reads-of-full-namespace: its share shrinks below what they hold",
      withExceptions = AssertionError.class)
  void heldWritesOfTwoNamespacesLeaveMemoryForReads() {
    holdWrites("ns-1");
    holdWrites("ns-2");

    assertThat(tryReserveRead("ns-1", 2 * MIB)).isNotNull();
  }

  private void holdWrites(String namespace) {
    for (int volumeIndex = 0; volumeIndex < 1500; volumeIndex++) {
      for (int count = 0; count < 16; count++) {
        var _ =
            PayloadMemory.getAccount(
                    budget, Direction.WRITE, namespace, "volume-" + volumeIndex, "connection")
                .tryReserve(MIB);
      }
    }
  }

  private @Nullable MemoryReservation tryReserveRead(String namespace, int sizeBytes) {
    return PayloadMemory.getAccount(budget, Direction.READ, namespace, "idle", "connection")
        .tryReserve(sizeBytes);
  }
}

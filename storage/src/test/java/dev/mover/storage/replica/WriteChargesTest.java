package dev.mover.storage.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import org.junit.jupiter.api.Test;

/** The reserve is 64 MiB, of which writes in flight may use 16 MiB. Each write takes 2 MiB. */
final class WriteChargesTest {
  private static final long MIB = 1 << 20;
  private static final int MAX_WRITE_COUNT = 1000;

  private final MemoryBudget budget = new MemoryBudget(1 << 30);
  private final WriteCharges charges = new WriteCharges(budget, 64 * MIB);

  @Test
  void writesInFlightUseTheFreeSpaceAndAQuarterOfTheReserve() {
    assertThat(chargeWrites(4 * MIB)).isEqualTo(10);

    charges.releaseWrite(MIB);

    assertThat(chargeWrites(2 * MIB)).isZero();
    assertThat(chargeWrites(4 * MIB)).isEqualTo(1);
  }

  @Test
  void singleWriteOfAnySizeIsAdmittedAboveTheReserve() {
    assertThat(charges.tryChargeWrite(64 * MIB, -16 * MIB)).isFalse();
    assertThat(charges.tryChargeWrite(64 * MIB, 1)).isTrue();
  }

  @Test
  void committedWritesCountUntilTheyAreApplied() {
    MemoryPool pool = MemoryPool.PENDING_CHANGES;
    budget.addUsage(pool, 20 * MIB);
    assertThat(chargeWrites(4 * MIB)).isZero();

    budget.addUsage(pool, -20 * MIB);
    assertThat(chargeWrites(4 * MIB)).isEqualTo(10);
  }

  @Test
  void writesCountAgainstTheFollowersUntilTheirNextReport() {
    charges.setFollowerSpace(4 * MIB, charges.getTotalReleasedBytes());
    assertThat(chargeWrites(Long.MAX_VALUE)).isEqualTo(10);
    charges.releaseWrite(MIB);
    assertThat(chargeWrites(Long.MAX_VALUE)).isZero();

    charges.setFollowerSpace(4 * MIB, charges.getTotalReleasedBytes());
    assertThat(chargeWrites(Long.MAX_VALUE)).isEqualTo(1);

    charges.clearFollowerSpace();
    assertThat(chargeWrites(Long.MAX_VALUE)).isEqualTo(MAX_WRITE_COUNT);
  }

  private int chargeWrites(long freeBytes) {
    int writeCount = 0;
    while (writeCount < MAX_WRITE_COUNT && charges.tryChargeWrite(MIB, freeBytes)) {
      writeCount++;
    }
    return writeCount;
  }
}

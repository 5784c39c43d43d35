package dev.mover.storage.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.runtime.memory.MemoryReservation;
import dev.mover.storage.spi.RetryableException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class ReadServiceTest {

  @Test
  void requestThatIsKeptForAnotherMemberIsCharged() throws IOException {
    MemoryBudget budget = new MemoryBudget(32 << 20);
    try (MemoryReservation reservation =
        budget.getAccount(MemoryPool.FETCH_REQUESTS).tryReserve(0)) {
      assertThat(
              ReadService.readPrefix(new ByteArrayInputStream(new byte[1 << 20]), reservation)
                  .size())
          .isEqualTo(1 << 20);
      assertThat(budget.getUsedBytes(MemoryPool.FETCH_REQUESTS)).isGreaterThan(1_000_000);
      assertThatThrownBy(
              () ->
                  ReadService.readPrefix(new ByteArrayInputStream(new byte[16 << 20]), reservation))
          .isInstanceOf(RetryableException.class);
    }
  }
}

package dev.mover.storage.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.storage.spi.BodyMemory;
import dev.mover.storage.spi.PreparedWrite;
import dev.mover.storage.spi.RetryableException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.junit.jupiter.api.Test;

class WriteMemoryTest {
  private static final MemoryPool POOL = MemoryPool.PREPARED_WRITES;

  private final MemoryBudget budget = new MemoryBudget(1 << 30);
  private final WriteMemory memory = new WriteMemory(budget.getAccount(POOL, "resource"));
  private final InputStream body = memory.wrapBody(new ByteArrayInputStream(new byte[8 << 20]));

  @Test
  void bodyIsReservedWhileItIsReadAndUntilItsCommit() throws IOException {
    readBody(WriteMemory.UNRESERVED_BODY_BYTES);
    assertThat(budget.getUsedBytes(POOL)).isZero();
    readBody(1);
    assertThat(budget.getUsedBytes(POOL)).isEqualTo(WriteMemory.READ_BUFFER_BYTES);

    memory.reserveForCommit(300_000);
    assertThat(budget.getUsedBytes(POOL)).isEqualTo(600_000);

    memory.close();
    assertThat(budget.getUsedBytes(POOL)).isZero();
  }

  @Test
  void bodyIsRefusedBeforeItsEndIfThePoolIsFull() {
    budget.addUsage(POOL, budget.getMaxBytes(POOL));

    assertThatThrownBy(() -> readBody(2 * WriteMemory.UNRESERVED_BODY_BYTES))
        .isInstanceOf(RetryableException.class);
  }

  @Test
  void announcedBuffersAreReservedBeforeTheyAreFilled() throws IOException {
    ((BodyMemory) body).reserveBuffers(4 << 20);
    assertThat(budget.getUsedBytes(POOL)).isEqualTo(8 << 20);

    readBody(4 << 20);

    assertThat(budget.getUsedBytes(POOL)).isEqualTo(8 << 20);
  }

  @Test
  void bodyThatGoesToAFileHoldsNoReservation() throws IOException {
    readBody(PreparedWrite.MAX_BODY_BYTES + 1);

    assertThat(budget.getUsedBytes(POOL)).isZero();
  }

  private void readBody(int byteCount) throws IOException {
    assertThat(body.readNBytes(byteCount).length).isEqualTo(byteCount);
  }
}

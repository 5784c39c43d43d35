package dev.mover.storage.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mover.protocol.Change;
import dev.mover.protocol.Receipt;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ChangeBufferTest {
  private static final ByteString LARGE_BODY = ByteString.copyFrom(new byte[4 << 20]);

  private final MemoryBudget budget = new MemoryBudget(1L << 30);
  private final ChangeBuffer buffer = new ChangeBuffer(budget, MemoryPool.PENDING_CHANGES);

  @Test
  void peekSkipsAppliedChangesAndNeverCrossesGap() {
    addChanges(buffer, 5, 7, ByteString.EMPTY);

    assertThat(buffer.peekChangeAfter(3)).isNull();
    assertThat(buffer.peekChangeAfter(5)).isEqualTo(createChange(6, ByteString.EMPTY));
    assertThat(listVersionsAfter(5)).containsExactly(6L, 7L);
    buffer.dropThrough(6);
    assertThat(listVersionsAfter(5)).isEmpty();
    assertThat(listVersionsAfter(6)).containsExactly(7L);
    assertThat(buffer.peekChangeAfter(7)).isNull();
  }

  @Test
  void nonconsecutiveChangeReplacesContent() {
    addChanges(buffer, 1, 2, ByteString.EMPTY);
    addChanges(buffer, 4, 5, ByteString.EMPTY);

    assertThat(listVersionsAfter(0)).isEmpty();
    assertThat(listVersionsAfter(3)).containsExactly(4L, 5L);
  }

  @Test
  void oldestChangesAreDroppedAboveSizeLimit() {
    addChanges(buffer, 1, 20, LARGE_BODY);
    assertThat(buffer.isHalfFull()).isTrue();

    buffer.dropExcess();

    assertThat(listVersionsAfter(4)).isEmpty();
    assertThat(listVersionsAfter(5)).hasSize(15);
  }

  @Test
  void exhaustedBudgetDropsLargeChangesOnlyAndIsReleasedByClear() {
    ChangeBuffer other = new ChangeBuffer(budget, MemoryPool.PENDING_CHANGES);
    addChanges(other, 1, budget.getHeapBytes() / LARGE_BODY.size(), LARGE_BODY);
    addChanges(buffer, 1, 1, LARGE_BODY);
    addChanges(buffer, 2, 3, ByteString.EMPTY);

    buffer.dropExcess();

    assertThat(listVersionsAfter(0)).isEmpty();
    assertThat(listVersionsAfter(1)).containsExactly(2L, 3L);
    assertThat(buffer.isHalfFull()).isTrue();
    other.clear();
    assertThat(buffer.isHalfFull()).isFalse();
  }

  private List<Long> listVersionsAfter(long version) {
    return buffer.getEntriesAfter(version).stream().map(ChangeBuffer.Entry::getVersion).toList();
  }

  private static void addChanges(
      ChangeBuffer target, long firstVersion, long lastVersion, ByteString body) {
    for (long version = firstVersion; version <= lastVersion; version++) {
      target.addEntry(new ChangeBuffer.Entry(createChange(version, body), null, null));
    }
  }

  private static Change createChange(long version, ByteString body) {
    return Change.newBuilder()
        .setReceipt(Receipt.newBuilder().setVersion(version))
        .setBody(body)
        .build();
  }
}

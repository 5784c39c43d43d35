package dev.mover.rpc.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.runtime.memory.MemoryBudget;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HandlerPoolTest {
  /** Its pool for queued calls grants 7,000 bytes. */
  private final MemoryBudget budget = new MemoryBudget(100_000);

  private final HandlerPool pool = new HandlerPool(new HandlerPool.Limits(4, 1, 8), budget);
  private final Semaphore completions = new Semaphore(0);
  private final BlockingQueue<String> startedKeys = new LinkedBlockingQueue<>();

  @BeforeEach
  void occupyAllThreads() throws InterruptedException {
    for (int index = 0; index < 4; index++) {
      assertThat(submitTask("running-" + index, 0)).isTrue();
      startedKeys.take();
    }
  }

  @AfterEach
  void releaseThreads() {
    completions.release(100);
  }

  @Test
  void queuedKeysTakeTurns() throws InterruptedException {
    assertThat(List.of("a", "a", "b", "b", "c", "c", "d", "d")).allMatch(key -> submitTask(key, 0));
    assertThat(submitTask("e", 0)).isFalse();
    for (String expected : List.of("a", "b", "c", "d")) {
      completions.release();
      assertThat(startedKeys.take()).isEqualTo(expected);
    }
  }

  @Test
  void queuedBytesAreLimitedPerKeyAndInTotal() {
    assertThat(submitTask("a", 5250)).isTrue();
    assertThat(submitTask("a", 1)).isFalse();
    assertThat(submitTask("b", 1750)).isTrue();
    // Only the headroom of 1,000 bytes is left. A key may take a sixteenth of three quarters of it.
    assertThat(submitTask("b", 1)).isFalse();
    assertThat(submitTask("c", 47)).isFalse();
    assertThat(submitTask("c", 46)).isTrue();
    assertThat(submitTask("c", 1)).isFalse();
  }

  private boolean submitTask(String key, int sizeBytes) {
    return pool.trySubmit(
        key,
        sizeBytes,
        () -> {
          startedKeys.add(key);
          completions.acquireUninterruptibly();
        });
  }
}

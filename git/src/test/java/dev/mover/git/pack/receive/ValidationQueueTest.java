package dev.mover.git.pack.receive;

import static dev.mover.git.pack.receive.ValidationQueue.MIN_QUEUED_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.mover.git.pack.receive.ValidationQueue.Permit;
import dev.mover.storage.spi.ProgressListener;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ValidationQueueTest {
  private static final ProgressListener REFUSE_WAIT =
      () -> {
        throw new IOException("the pack waits");
      };

  private final ValidationQueue queue = new ValidationQueue(/* concurrency= */ 1);

  @Test
  void waitingPacksReportProgressAndRunInTheOrderOfArrival() throws Exception {
    BlockingQueue<Integer> order = new LinkedBlockingQueue<>();
    List<FutureTask<Boolean>> validations = new ArrayList<>();
    try (Permit _ = queue.acquirePermit(MIN_QUEUED_BYTES, REFUSE_WAIT)) {
      for (int index : List.of(0, 1, 2)) {
        CountDownLatch isWaiting = new CountDownLatch(1);
        validations.add(
            new FutureTask<>(
                () -> {
                  try (Permit _ = queue.acquirePermit(MIN_QUEUED_BYTES, isWaiting::countDown)) {
                    return order.add(index);
                  }
                }));
        Thread.startVirtualThread(validations.getLast());
        isWaiting.await();
      }
      assertThat(order).isEmpty();
    }
    for (FutureTask<Boolean> validation : validations) {
      assertThat(validation.get()).isTrue();
    }
    assertThat(order).containsExactly(0, 1, 2);
  }

  @Test
  void packWaitsOnlyForThoseOfASimilarSize() throws IOException {
    try (Permit _ = queue.acquirePermit(16 * MIN_QUEUED_BYTES, REFUSE_WAIT);
        Permit _ = queue.acquirePermit(MIN_QUEUED_BYTES, REFUSE_WAIT);
        Permit _ = queue.acquirePermit(MIN_QUEUED_BYTES - 1, REFUSE_WAIT);
        Permit _ = queue.acquirePermit(MIN_QUEUED_BYTES - 1, REFUSE_WAIT)) {
      assertThatIOException()
          .isThrownBy(() -> queue.acquirePermit(15 * MIN_QUEUED_BYTES, REFUSE_WAIT));
    }
    // The abandoned wait has left the queue.
    queue.acquirePermit(MIN_QUEUED_BYTES, REFUSE_WAIT).close();
  }
}

package dev.mover.storage.replica;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * An action that starts at least once after each request, and occupies at most one thread or queue
 * entry of its executor. Thread-safe.
 */
final class CoalescingTask {
  private final AtomicInteger requestCount = new AtomicInteger();
  private final Executor executor;
  private final Runnable action;

  CoalescingTask(Executor executor, Runnable action) {
    this.executor = executor;
    this.action = action;
  }

  void requestRun() {
    if (requestCount.getAndIncrement() == 0) {
      executor.execute(this::runAction);
    }
  }

  /** A further run is queued, so that a busy task does not starve the executor's other tasks. */
  private void runAction() {
    int servedCount = requestCount.get();
    try {
      action.run();
    } finally {
      if (requestCount.addAndGet(-servedCount) > 0) {
        executor.execute(this::runAction);
      }
    }
  }
}

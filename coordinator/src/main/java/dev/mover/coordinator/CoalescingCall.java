package dev.mover.coordinator;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Runs a task for one caller at a time. Every caller receives the result of a run that started
 * after its call, and callers that arrive during one run share the next.
 */
final class CoalescingCall<T> {
  @FunctionalInterface
  interface Task<T> {
    T run() throws IOException;
  }

  private final Task<T> task;
  private final AtomicLong startedRunCount = new AtomicLong();
  private long resultRunNumber;
  private @Nullable T result;

  CoalescingCall(Task<T> task) {
    this.task = task;
  }

  T runTask() throws IOException {
    long earlierRunCount = startedRunCount.get();
    synchronized (this) {
      if (result == null || resultRunNumber <= earlierRunCount) {
        long runNumber = startedRunCount.incrementAndGet();
        result = task.run();
        resultRunNumber = runNumber;
      }
      return result;
    }
  }
}

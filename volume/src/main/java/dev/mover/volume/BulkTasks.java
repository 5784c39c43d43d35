package dev.mover.volume;

import dev.mover.runtime.concurrent.ParallelTasks;
import java.io.IOException;
import java.util.Iterator;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;

/**
 * Runs bulk work on a few platform threads. Hashing and native I/O never yield, so on virtual
 * threads they would occupy the carriers that serve requests.
 */
public final class BulkTasks {
  private static final int THREAD_COUNT = 4;

  /** Once clients' requests occupy the processors, more threads gain nothing. */
  private static final Semaphore HELPER_PERMITS =
      new Semaphore(Runtime.getRuntime().availableProcessors() / 2);

  private BulkTasks() {}

  /**
   * Runs {@code action} for each index below {@code count}, for a client that waits. The calling
   * thread takes part, and gets the help of a few others unless all are in use.
   */
  public static void runForRequest(int count, ParallelTasks.Action<Integer> action)
      throws IOException {
    if (count == 1) {
      action.run(0);
      return;
    }
    int helperCount = 0;
    while (helperCount < Math.min(count, THREAD_COUNT) - 1 && HELPER_PERMITS.tryAcquire()) {
      helperCount++;
    }
    try {
      ParallelTasks.runAll(IntStream.range(0, count).boxed().toList(), 1 + helperCount, action);
    } finally {
      HELPER_PERMITS.release(helperCount);
    }
  }

  /** Runs {@code action} for each item until one fails. No action is running when this returns. */
  public static <T> void runAll(Iterator<T> items, ParallelTasks.Action<T> action)
      throws IOException {
    ParallelTasks.runAll(items, THREAD_COUNT, action);
  }
}

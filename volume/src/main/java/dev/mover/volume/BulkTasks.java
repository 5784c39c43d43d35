package dev.mover.volume;

import dev.mover.runtime.concurrent.ParallelTasks;
import java.io.IOException;
import java.util.Iterator;

/**
 * Runs bulk work on a few platform threads. Hashing and native I/O never yield, so on virtual
 * threads they would occupy the carriers that serve requests.
 */
public final class BulkTasks {
  private static final int THREAD_COUNT = 4;

  private BulkTasks() {}

  /** Runs {@code action} for each item until one fails. No action is running when this returns. */
  public static <T> void runAll(Iterator<T> items, ParallelTasks.Action<T> action)
      throws IOException {
    ParallelTasks.runAll(items, THREAD_COUNT, action);
  }
}

package dev.mover.rpc;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.mover.runtime.WorkerThreads;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks on a bounded number of threads, with a bounded queue. Tasks with one key get a part of
 * the threads and a quarter of the queue, and queued keys take turns, so a hot or blocked key does
 * not starve the others. Thread-safe.
 */
public final class HandlerPool {
  private static final int KEY_SHARE_DIVISOR = 4;

  /** {@code threadCountPerKey} must be positive. */
  public record Limits(
      int threadCount, int threadCountPerKey, int queuedTaskCount, long queuedBytes) {}

  private record Task(String key, int sizeBytes, Runnable action) {}

  private final Limits limits;

  // The monitor guards these fields.
  private final FairQueue<Task> tasks;
  private final Multiset<String> queuedBytesByKey = HashMultiset.create();

  public HandlerPool(Limits limits) {
    this.limits = limits;
    tasks = new FairQueue<>(limits.threadCountPerKey());
  }

  /** Returns false if the queue, or the share of {@code key} in it, is full. */
  boolean trySubmit(String key, int sizeBytes, Runnable action) {
    Task next;
    synchronized (this) {
      if (tasks.getQueuedCount() >= limits.queuedTaskCount()
          || queuedBytesByKey.size() >= limits.queuedBytes()
          || tasks.getQueuedCount(key) >= limits.queuedTaskCount() / KEY_SHARE_DIVISOR
          || queuedBytesByKey.count(key) >= limits.queuedBytes() / KEY_SHARE_DIVISOR) {
        return false;
      }
      tasks.addLast(key, new Task(key, sizeBytes, action));
      queuedBytesByKey.add(key, sizeBytes);
      next = takeTask();
    }
    startThread(next);
    return true;
  }

  private void startThread(@Nullable Task firstTask) {
    if (firstTask != null) {
      WorkerThreads.startTask(() -> runTasks(firstTask));
    }
  }

  private void runTasks(Task firstTask) {
    Task task = firstTask;
    try {
      while (task != null) {
        task.action().run();
        task = finishTask(task);
      }
    } finally {
      if (task != null) {
        // The task threw, which ends this thread.
        startThread(finishTask(task));
      }
    }
  }

  /** Returns the next task for the calling thread. */
  private synchronized @Nullable Task finishTask(Task task) {
    tasks.finishItem(task.key());
    return takeTask();
  }

  private @Nullable Task takeTask() {
    if (tasks.getRunningCount() >= limits.threadCount() || !tasks.hasReadyItem()) {
      return null;
    }
    Task task = tasks.startFirst();
    queuedBytesByKey.remove(task.key(), task.sizeBytes());
    return task;
  }
}

package dev.mover.rpc.server;

import dev.mover.runtime.concurrent.WorkerThreads;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.runtime.memory.MemoryReservation;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks on a bounded number of threads, with a bounded queue. Tasks with one key get a part of
 * the threads and a quarter of the queue, and queued keys take turns, so a hot or blocked key does
 * not starve the others. Thread-safe.
 */
public final class HandlerPool {
  private static final int KEY_SHARE_DIVISOR = 4;

  /** {@code threadCountPerKey} must be positive. */
  public record Limits(int threadCount, int threadCountPerKey, int queuedTaskCount) {}

  private record Task(String key, @Nullable MemoryReservation memory, Runnable action) {}

  private final Limits limits;
  private final MemoryBudget budget;
  private final Executor threadStarter;

  /** Guarded by the monitor. */
  private final FairQueue<Task> tasks;

  public HandlerPool(Limits limits) {
    this(limits, MemoryBudget.PROCESS);
  }

  HandlerPool(Limits limits, MemoryBudget budget) {
    this(limits, budget, WorkerThreads::startTask);
  }

  private HandlerPool(Limits limits, MemoryBudget budget, Executor threadStarter) {
    this.threadStarter = threadStarter;
    this.budget = budget;
    this.limits = limits;
    tasks = new FairQueue<>(limits.threadCountPerKey());
  }

  /** Returns a pool of virtual threads, for tasks that only wait for other nodes or threads. */
  public static HandlerPool createVirtualPool(Limits limits) {
    return new HandlerPool(limits, MemoryBudget.PROCESS, Thread::startVirtualThread);
  }

  /** Returns false if the queue, or the share of {@code key} in it, is full. */
  boolean trySubmit(String key, int sizeBytes, Runnable action) {
    Task next;
    synchronized (this) {
      if (tasks.getQueuedCount() >= limits.queuedTaskCount()
          || tasks.getQueuedCount(key) >= limits.queuedTaskCount() / KEY_SHARE_DIVISOR) {
        return false;
      }
      MemoryReservation memory = null;
      if (tasks.getRunningCount() >= limits.threadCount() || tasks.isAtLimit(key)) {
        memory = budget.getAccount(MemoryPool.RPC_QUEUES, key).tryReserve(sizeBytes);
        if (memory == null) {
          return false;
        }
      }
      tasks.addLast(key, new Task(key, memory, action));
      next = takeTask();
    }
    startThread(next);
    return true;
  }

  private void startThread(@Nullable Task firstTask) {
    if (firstTask != null) {
      threadStarter.execute(() -> runTasks(firstTask));
    }
  }

  private void runTasks(Task firstTask) {
    Task task = firstTask;
    try {
      while (task != null) {
        if (task.memory() != null) {
          task.memory().close();
        }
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
    return tasks.startFirst();
  }
}

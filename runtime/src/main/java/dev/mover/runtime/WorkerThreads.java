package dev.mover.runtime;

import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Pooled platform threads for tasks that use the disk or much CPU. A virtual thread keeps its
 * carrier during such work and is never preempted, so a few copies would delay every request in the
 * process. Callers bound their own concurrency.
 */
public final class WorkerThreads {
  private static final long IDLE_TIMEOUT_SECONDS = 10;

  /** A bounded executor starts a thread for each task even if others are idle. */
  private static final long BOUNDED_IDLE_TIMEOUT_SECONDS = 1;

  private static final Executor POOL =
      new ThreadPoolExecutor(
          0,
          Integer.MAX_VALUE,
          IDLE_TIMEOUT_SECONDS,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          Thread.ofPlatform().name("worker-", 1).daemon().factory());

  private WorkerThreads() {}

  public static void startTask(Runnable task) {
    POOL.execute(task);
  }

  /**
   * Returns an executor that queues tasks beyond {@code threadCount}, for a caller that cannot
   * wait.
   */
  public static Executor createBoundedExecutor(String name, int threadCount) {
    ThreadPoolExecutor executor =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            BOUNDED_IDLE_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name(name + "-", 1).daemon().factory());
    executor.allowCoreThreadTimeOut(true);
    return executor;
  }
}

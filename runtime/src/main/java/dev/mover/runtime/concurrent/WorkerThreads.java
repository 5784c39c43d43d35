package dev.mover.runtime.concurrent;

import dev.mover.runtime.failure.ThreadFailures;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Pooled platform threads for tasks that use the disk or much CPU. A virtual thread keeps its
 * carrier during such work and is never preempted, so a few copies would delay every request in the
 * process. Callers bound their own concurrency.
 *
 * <p>A thread that cannot be started halts the node, because callers record that a task is running
 * before they start it, and others then wait for it. {@link #startOptionalTask} is the exception.
 */
public final class WorkerThreads {
  private static final long IDLE_TIMEOUT_SECONDS = 10;

  /** A bounded executor starts a thread for each task even if others are idle. */
  private static final long BOUNDED_IDLE_TIMEOUT_SECONDS = 1;

  private static final Pool POOL =
      new Pool(
          0,
          Integer.MAX_VALUE,
          IDLE_TIMEOUT_SECONDS,
          new SynchronousQueue<>(),
          Thread.ofPlatform().name("worker-", 1).daemon().factory());

  static final class Pool extends ThreadPoolExecutor {
    Pool(
        int coreThreadCount,
        int maxThreadCount,
        long idleTimeoutSeconds,
        BlockingQueue<Runnable> queue,
        ThreadFactory threadFactory) {
      super(
          coreThreadCount,
          maxThreadCount,
          idleTimeoutSeconds,
          TimeUnit.SECONDS,
          queue,
          threadFactory);
    }

    @Override
    public void execute(Runnable task) {
      try {
        super.execute(task);
      } catch (OutOfMemoryError e) {
        ThreadFailures.reportFatalFailure(e);
        throw e;
      }
    }

    @Override
    protected void beforeExecute(Thread thread, Runnable task) {
      TimeSlices.prepareWorker();
    }

    /** An idle thread needs its short slice when the next task wakes it. */
    @Override
    protected void afterExecute(Runnable task, @Nullable Throwable failure) {
      TimeSlices.endBackgroundWork();
    }

    void executeOptionalTask(Runnable task) {
      try {
        super.execute(task);
      } catch (OutOfMemoryError e) {
        throw new RejectedExecutionException(e.getMessage(), e);
      }
    }
  }

  private WorkerThreads() {}

  public static void startTask(Runnable task) {
    POOL.execute(task);
  }

  /**
   * Starts a task that the caller can drop.
   *
   * @throws RejectedExecutionException if no thread can be started; {@code task} then never runs
   */
  public static void startOptionalTask(Runnable task) {
    POOL.executeOptionalTask(task);
  }

  /**
   * Returns an executor that queues tasks beyond {@code threadCount}, for a caller that cannot
   * wait.
   */
  public static ThreadPoolExecutor createBoundedExecutor(String name, int threadCount) {
    return createBoundedPool(name, threadCount);
  }

  /** Returns a bounded executor that throws like {@link #startOptionalTask} instead of halting. */
  public static Executor createOptionalExecutor(String name, int threadCount) {
    return createBoundedPool(name, threadCount)::executeOptionalTask;
  }

  private static Pool createBoundedPool(String name, int threadCount) {
    Pool executor =
        new Pool(
            threadCount,
            threadCount,
            BOUNDED_IDLE_TIMEOUT_SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name(name + "-", 1).daemon().factory());
    executor.allowCoreThreadTimeOut(true);
    return executor;
  }
}

package dev.mover.replication.microraft;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.replication.context.Lifecycle;
import dev.mover.runtime.time.Conditions;
import java.io.Closeable;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The logical thread that runs MicroRaft: its tasks run one at a time, and each sees the effects of
 * the previous ones. A context switch costs more than a typical task, so a task runs on the thread
 * that submits it where possible, and on a background thread otherwise.
 *
 * <p>The queue is bounded by its producers: each inbound stream has a byte budget, and requests
 * share one wake-up task.
 */
public final class RaftExecutor implements Closeable {
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(30);

  /** Bounds the time for which a thread neglects its own socket or timers. */
  private static final int MAX_TASKS_PER_DRAIN = 16;

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean running = new AtomicBoolean();
  private final ScheduledThreadPoolExecutor executor;
  private final Lifecycle lifecycle;
  private final Runnable afterEachTask;
  private volatile boolean closed;

  public RaftExecutor(Lifecycle lifecycle, Runnable afterEachTask) {
    this.lifecycle = lifecycle;
    this.afterEachTask = afterEachTask;
    executor =
        new ScheduledThreadPoolExecutor(
            1, lifecycle.createThreadFactory("raft"), new ThreadPoolExecutor.DiscardPolicy());
    executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
  }

  /** Queues {@code task} and returns without running it. */
  public void submit(Runnable task) {
    tasks.add(task);
    drainInBackground();
  }

  /**
   * Queues {@code task} and, unless a task is running, runs the queued tasks. They may sync the
   * log, so the calling thread must never be interrupted.
   */
  public void execute(Runnable task) {
    tasks.add(task);
    drainTasks();
  }

  /** Runs {@code task}, and no other, on the calling thread if possible. Otherwise queues it. */
  public void runOrSubmit(Runnable task) {
    if (tasks.isEmpty() && running.compareAndSet(false, true)) {
      runTask(task);
      running.set(false);
      drainInBackground();
    } else {
      submit(task);
    }
  }

  public void schedule(Runnable task, Duration delay) {
    var _ = executor.schedule(() -> execute(task), delay.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Waits for the running task. No other task starts afterwards. */
  @Override
  public void close() {
    closed = true;
    executor.shutdown();
    var _ = Uninterruptibles.awaitTerminationUninterruptibly(executor, CLOSE_TIMEOUT);
    Conditions.waitUntil(() -> !running.get(), CLOSE_TIMEOUT);
  }

  private void drainTasks() {
    if (!running.compareAndSet(false, true)) {
      return;
    }
    for (int count = 0; count < MAX_TASKS_PER_DRAIN && !tasks.isEmpty(); count++) {
      runTask(tasks.remove());
    }
    running.set(false);
    drainInBackground();
  }

  /** Follows every reset of {@code running}, so that a task queued just before it is not missed. */
  private void drainInBackground() {
    if (!tasks.isEmpty() && !running.get()) {
      executor.execute(this::drainTasks);
    }
  }

  private void runTask(Runnable task) {
    if (closed || lifecycle.isStopped()) {
      return;
    }
    try {
      task.run();
      afterEachTask.run();
    } catch (RuntimeException | Error e) {
      lifecycle.halt("the Raft executor failed", e);
    }
  }
}

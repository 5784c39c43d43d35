package dev.mover.runtime.concurrent;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Tells a task that is slow from one that hangs, as in a system call that never returns. The task's
 * reads and its turns in a queue count as progress, also on the threads of {@link ParallelTasks}.
 * Thread-safe.
 */
public final class ProgressMonitor {
  private static final ScopedValue<ProgressMonitor> CURRENT = ScopedValue.newInstance();

  /** A hung task may hold what the waiting one needs. */
  private static final Duration MAX_WAIT = Duration.ofMinutes(10);

  private final AtomicInteger waitCount = new AtomicInteger();
  private volatile long lastProgressNanos = System.nanoTime();

  /** A wait that ends without this task's disk, and so is no stall. */
  public interface Wait extends AutoCloseable {
    @Override
    void close();
  }

  /** Does nothing outside a monitored task. */
  public static void recordProgress() {
    if (CURRENT.isBound()) {
      CURRENT.get().lastProgressNanos = System.nanoTime();
    }
  }

  /** Precedes a wait for the scheduler or for memory. */
  public static Wait beginWait() {
    if (!CURRENT.isBound()) {
      return () -> {};
    }
    ProgressMonitor monitor = CURRENT.get();
    monitor.waitCount.incrementAndGet();
    return () -> {
      monitor.lastProgressNanos = System.nanoTime();
      monitor.waitCount.decrementAndGet();
    };
  }

  /** Returns {@code subtask} as a part of the current thread's task, for another thread. */
  static Runnable inheritMonitor(Runnable subtask) {
    if (!CURRENT.isBound()) {
      return subtask;
    }
    ProgressMonitor monitor = CURRENT.get();
    return () -> monitor.runTask(subtask);
  }

  public void runTask(Runnable task) {
    lastProgressNanos = System.nanoTime();
    ScopedValue.where(CURRENT, this).run(task);
  }

  /** Returns the time since the last progress. */
  public Duration getStallTime() {
    Duration elapsed = Duration.ofNanos(System.nanoTime() - lastProgressNanos);
    return waitCount.get() > 0 && elapsed.compareTo(MAX_WAIT) < 0 ? Duration.ZERO : elapsed;
  }
}

package dev.mover.runtime.concurrent;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.runtime.failure.ThreadFailures;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs an action repeatedly on one virtual thread, with a fixed delay between runs. A failed run is
 * logged and the schedule continues; an {@link Error} other than a stack overflow halts the node.
 * The thread is never interrupted, because an interrupt closes any {@code FileChannel} that it is
 * using.
 */
public final class PeriodicTask implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(PeriodicTask.class);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

  /** One run of the task. */
  @FunctionalInterface
  public interface Action {
    void run() throws Exception;
  }

  private final Semaphore wakeups = new Semaphore(0);
  private final Duration interval;
  private final Action action;
  private final Thread thread;
  private volatile boolean closed;
  private volatile Duration minInterval = Duration.ZERO;
  private String previousFailure = "";

  private PeriodicTask(String name, Duration initialDelay, Duration interval, Action action) {
    this.interval = interval;
    this.action = action;
    this.thread =
        Thread.ofVirtual()
            .name(name)
            .unstarted(ThreadFailures.wrapCriticalTask(() -> runLoop(initialDelay)));
  }

  /** Starts a task whose first run begins immediately. */
  public static PeriodicTask start(String name, Duration interval, Action action) {
    return start(name, Duration.ZERO, interval, action);
  }

  /** Starts a task whose first run begins after {@code initialDelay}. */
  public static PeriodicTask start(
      String name, Duration initialDelay, Duration interval, Action action) {
    PeriodicTask task = new PeriodicTask(name, initialDelay, interval, action);
    task.thread.start();
    return task;
  }

  /** Requests a run without waiting for the interval. Concurrent requests are coalesced. */
  public void trigger() {
    if (wakeups.availablePermits() == 0) {
      wakeups.release();
    }
  }

  /**
   * Extends the interval to at least {@code newMinInterval} from now on. A reduction triggers a
   * run.
   */
  public void setMinInterval(Duration newMinInterval) {
    boolean isReduced = newMinInterval.compareTo(minInterval) < 0;
    minInterval = newMinInterval;
    if (isReduced) {
      trigger();
    }
  }

  /** Stops the schedule and waits up to five seconds for a run in progress. */
  @Override
  public void close() {
    closeAll(List.of(this));
  }

  /** Like {@link #close} for each of {@code tasks}, which share the five seconds. */
  public static void closeAll(List<PeriodicTask> tasks) {
    closeAll(tasks, CLOSE_TIMEOUT);
  }

  static void closeAll(List<PeriodicTask> tasks, Duration timeout) {
    for (PeriodicTask task : tasks) {
      task.closed = true;
      task.wakeups.release();
    }
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    for (PeriodicTask task : tasks) {
      if (!Thread.currentThread().equals(task.thread)) {
        Uninterruptibles.joinUninterruptibly(
            task.thread, Duration.ofNanos(deadlineNanos - System.nanoTime()));
      }
    }
  }

  private void runLoop(Duration initialDelay) {
    for (Duration delay = initialDelay;
        awaitNextRun(delay);
        delay = Comparators.max(interval, minInterval)) {
      try {
        action.run();
        previousFailure = "";
      } catch (IOException | UncheckedIOException e) {
        // An outage repeats one operating error on every run; log it once.
        String failure = getFailureKey(e);
        if (!failure.equals(previousFailure)) {
          previousFailure = failure;
          LOG.warn("Task {} failed and will be retried: {}", thread.getName(), e.toString());
        }
      } catch (Exception | StackOverflowError e) {
        LOG.error("Task {} failed and will be retried", thread.getName(), e);
      }
    }
  }

  /** Omits the path of a {@link FileSystemException}, since each temporary file has a new name. */
  private static String getFailureKey(Exception failure) {
    return failure instanceof FileSystemException fileFailure
        ? failure.getClass().getName() + ": " + fileFailure.getReason()
        : failure.toString();
  }

  private boolean awaitNextRun(Duration delay) {
    if (Uninterruptibles.tryAcquireUninterruptibly(wakeups, delay)) {
      wakeups.drainPermits();
    }
    return !closed;
  }
}

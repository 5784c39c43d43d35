package dev.mover.storage.reclaim;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.runtime.concurrent.ProgressMonitor;
import dev.mover.runtime.concurrent.WorkerThreads;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Runs the sweep's file operations on other threads, so that a caller can give up on one that makes
 * no progress. A blocked system call cannot be interrupted, and keepalives would hide it from the
 * leader. Thread-safe.
 *
 * <p>An abandoned task keeps running, and until it ends, tasks with its key fail at once. If it
 * does end, it was only slow, and the timeout doubles for an hour so that a later attempt succeeds.
 */
public final class DiskTasks {
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration EXTENSION_PERIOD = Duration.ofHours(1);
  private static final int POLLS_PER_TIMEOUT = 16;

  /** Enough to fill a device's queue, however many batches arrive. */
  private static final int SMALL_TASK_THREAD_COUNT = 32;

  /** File operations, which report their progress to {@link ProgressMonitor}. */
  @FunctionalInterface
  interface Operation<T> {
    T runOperation() throws IOException;
  }

  /** The operation may still be running. */
  static final class StallException extends IOException {
    private static final long serialVersionUID = 1;

    private StallException(String message) {
      super(message);
    }
  }

  private record Extension(Duration timeout, long startNanos) {}

  private final Duration baseTimeout;
  private final Executor smallTaskPool;
  private final Map<Object, Task<?>> abandonedTasks = new ConcurrentHashMap<>();
  private volatile @Nullable Extension extension;
  private volatile long lastPoolStartNanos = System.nanoTime();

  public DiskTasks() {
    this(STALL_TIMEOUT, SMALL_TASK_THREAD_COUNT);
  }

  @VisibleForTesting
  DiskTasks(Duration baseTimeout, int smallTaskThreadCount) {
    this.baseTimeout = baseTimeout;
    smallTaskPool = WorkerThreads.createBoundedExecutor("inspection", smallTaskThreadCount);
  }

  /** Runs an operation of any length on a thread of its own. */
  <T> Task<T> startTask(Object key, Operation<T> operation) {
    return new Task<>(key, operation).start(WorkerThreads::startTask);
  }

  /** Queues a short operation for the threads that all such operations share. */
  <T> Task<T> queueSmallTask(Object key, Operation<T> operation) {
    return new Task<>(key, operation)
        .start(
            task ->
                smallTaskPool.execute(
                    () -> {
                      lastPoolStartNanos = System.nanoTime();
                      task.run();
                    }));
  }

  private Duration getTimeout() {
    Extension last = extension;
    return last != null && System.nanoTime() - last.startNanos() < EXTENSION_PERIOD.toNanos()
        ? last.timeout()
        : baseTimeout;
  }

  /** One operation, which a single caller awaits. */
  final class Task<T> {
    private final Object key;
    private final Operation<T> operation;
    private final ProgressMonitor monitor = new ProgressMonitor();
    private final CompletableFuture<T> result = new CompletableFuture<>();
    private volatile boolean isStarted;

    private Task(Object key, Operation<T> operation) {
      this.key = key;
      this.operation = operation;
    }

    /** Returns the operation's result, or throws its failure or that it has stalled. */
    T awaitResult() throws IOException {
      while (true) {
        try {
          return Objects.requireNonNull(
              Uninterruptibles.getUninterruptibly(
                  result, baseTimeout.dividedBy(POLLS_PER_TIMEOUT)));
        } catch (ExecutionException e) {
          Throwable cause = Objects.requireNonNull(e.getCause());
          Throwables.throwIfUnchecked(cause);
          throw (IOException) cause;
        } catch (TimeoutException _) {
          abandonIfStalled(getTimeout());
        }
      }
    }

    private Task<T> start(Executor executor) {
      if (abandonedTasks.containsKey(key)) {
        result.completeExceptionally(
            new StallException("an earlier access to its files still hangs"));
      } else {
        executor.execute(() -> monitor.runTask(this::run));
      }
      return this;
    }

    private void run() {
      isStarted = true;
      try {
        if (!result.isDone()) {
          result.complete(operation.runOperation());
        }
      } catch (IOException | RuntimeException e) {
        result.completeExceptionally(e);
      }
    }

    private void abandonIfStalled(Duration timeout) throws IOException {
      boolean isQueueMoving = System.nanoTime() - lastPoolStartNanos < timeout.toNanos();
      if (monitor.getStallTime().compareTo(timeout) < 0 || (!isStarted && isQueueMoving)) {
        return;
      }
      IOException stall =
          new StallException(
              "the access to its files made no progress for " + timeout.toSeconds() + " s");
      if (!isStarted) {
        result.completeExceptionally(stall);
        throw stall;
      }
      abandonedTasks.put(key, this);
      var _ =
          result.whenComplete(
              (_, _) -> {
                extension = new Extension(timeout.multipliedBy(2), System.nanoTime());
                abandonedTasks.remove(key, this);
              });
      throw stall;
    }
  }
}

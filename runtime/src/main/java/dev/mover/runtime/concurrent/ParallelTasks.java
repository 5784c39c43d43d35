package dev.mover.runtime.concurrent;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;

/** Applies a blocking action to many items on a bounded number of threads. */
public final class ParallelTasks {
  /** A blocking action on one item. */
  @FunctionalInterface
  public interface Action<T> {
    void run(T item) throws IOException;
  }

  private ParallelTasks() {}

  /**
   * Returns when no action is running. After a failure no further item is started and the first
   * failure is rethrown. The calling thread is one of the workers.
   */
  public static <T> void runAll(Collection<T> items, int concurrency, Action<T> action)
      throws IOException {
    runAll(items, concurrency, action, WorkerThreads::startTask);
  }

  /**
   * Like {@link #runAll(Collection, int, Action)}, but on virtual threads, for actions that only
   * wait for other nodes. Clients can then multiply the calls without exhausting the host's
   * threads.
   */
  public static <T> void runAllCalls(Collection<T> items, int concurrency, Action<T> action)
      throws IOException {
    runAll(items, concurrency, action, Thread::startVirtualThread);
  }

  private static <T> void runAll(
      Collection<T> items, int concurrency, Action<T> action, Executor executor)
      throws IOException {
    Workers<T> workers = new Workers<>(List.copyOf(items).iterator(), action);
    Optional<T> firstItem = workers.takeItem();
    workers.startThreads(concurrency - 1, executor);
    firstItem.ifPresent(workers::runWorker);
    workers.awaitThreads();
  }

  /**
   * Like {@link #runAll(Collection, int, Action)}, but takes {@code items} lazily and runs every
   * action on a {@link WorkerThreads} thread.
   */
  public static <T> void runAll(Iterator<T> items, int concurrency, Action<T> action)
      throws IOException {
    Workers<T> workers = new Workers<>(items, action);
    workers.startThreads(concurrency, WorkerThreads::startTask);
    workers.awaitThreads();
  }

  private static final class Workers<T> {
    private final Iterator<T> items;
    private final Action<T> action;
    private final List<CompletableFuture<Void>> threads = new ArrayList<>();
    private final AtomicReference<Throwable> firstFailure = new AtomicReference<>();

    Workers(Iterator<T> items, Action<T> action) {
      this.items = items;
      this.action = action;
    }

    synchronized Optional<T> takeItem() {
      return firstFailure.get() == null && items.hasNext()
          ? Optional.of(items.next())
          : Optional.empty();
    }

    void startThreads(int maxCount, Executor executor) {
      while (threads.size() < maxCount) {
        Optional<T> item = takeItem();
        if (item.isEmpty()) {
          return;
        }
        threads.add(
            CompletableFuture.runAsync(
                ProgressMonitor.inheritMonitor(() -> runWorker(item.get())), executor));
      }
    }

    void runWorker(T firstItem) {
      try {
        for (Optional<T> item = Optional.of(firstItem); item.isPresent(); item = takeItem()) {
          action.run(item.get());
          ProgressMonitor.recordProgress();
        }
      } catch (IOException | RuntimeException | Error e) {
        firstFailure.compareAndSet(null, e);
      }
    }

    void awaitThreads() throws IOException {
      threads.forEach(CompletableFuture::join);
      Throwable failure = firstFailure.get();
      if (failure != null) {
        Throwables.throwIfUnchecked(failure);
        throw (IOException) failure;
      }
    }
  }
}

package dev.mover.storage.transfer;

import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.concurrent.WorkerThreads;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the replicas of a batch on a few threads, and abandons those that hang, so that they delay
 * no other move.
 */
final class BatchReads {
  private static final Logger LOG = LoggerFactory.getLogger(BatchReads.class);
  private static final int CONCURRENCY = 4;

  /** The reads in progress are abandoned when none has ended for this long. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(3);

  @FunctionalInterface
  interface Read<Q, R> {
    Optional<R> runRead(Q item) throws IOException, InterruptedException;
  }

  private BatchReads() {}

  /**
   * Passes each result to {@code consumer} on the calling thread, in the order of completion. An
   * item whose read fails or is abandoned has none.
   */
  static <Q, R> void readAll(List<Q> items, Read<Q, R> read, ParallelTasks.Action<R> consumer)
      throws IOException, InterruptedException {
    Queue<Q> remaining = new ConcurrentLinkedQueue<>(items);
    BlockingQueue<Optional<R>> results = new LinkedBlockingQueue<>();
    // Waiting for the scheduler is no stall.
    AtomicInteger waitingCount = new AtomicInteger();
    for (int index = 0; index < Math.min(CONCURRENCY, items.size()); index++) {
      WorkerThreads.startTask(
          () -> {
            for (Q item = remaining.poll(); item != null; item = remaining.poll()) {
              waitingCount.incrementAndGet();
              results.add(tryRead(read, item, waitingCount::decrementAndGet));
            }
          });
    }
    try {
      for (int resultCount = 0; resultCount < items.size(); ) {
        Optional<R> result = results.poll(STALL_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
        if (result != null) {
          resultCount++;
          if (result.isPresent()) {
            consumer.run(result.get());
          }
        } else if (waitingCount.get() == 0) {
          return;
        }
      }
    } finally {
      remaining.clear();
    }
  }

  /** The scheduler bounds the cold replicas that all batches open at once. */
  private static <Q, R> Optional<R> tryRead(Read<Q, R> read, Q item, Runnable admissionListener) {
    try {
      return BackgroundScheduler.PROCESS.runReplicaRead(
          () -> {
            admissionListener.run();
            try {
              return read.runRead(item);
            } catch (InterruptedException e) {
              throw new IOException(e);
            }
          });
    } catch (IOException e) {
      LOG.debug("A copy is left to its own transfer round", e);
      return Optional.empty();
    }
  }
}

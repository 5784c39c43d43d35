package dev.mover.bench.resource;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;

/** Retries idempotent client operations, and records the errors that clients saw. Thread-safe. */
public final class RetryPolicy {
  private static final int MAX_SAMPLE_COUNT = 5;
  private static final long MAX_BACKOFF_MILLIS = 1000;

  interface Attempt {
    void run() throws IOException;
  }

  interface Query<T> {
    T call() throws IOException;
  }

  private final Duration timeout;
  private final AtomicLong errorCount = new AtomicLong();
  private final Queue<String> errorSamples = new ArrayBlockingQueue<>(MAX_SAMPLE_COUNT);

  /** No attempt starts later than {@code timeout} after the first. */
  public RetryPolicy(Duration timeout) {
    this.timeout = timeout;
  }

  public long getErrorCount() {
    return errorCount.get();
  }

  public List<String> getErrorSamples() {
    return List.copyOf(errorSamples);
  }

  void clearErrors() {
    errorCount.set(0);
    errorSamples.clear();
  }

  void runWithRetries(Attempt attempt) throws IOException {
    callWithRetries(
        () -> {
          attempt.run();
          return true;
        });
  }

  @CanIgnoreReturnValue
  <T> T callWithRetries(Query<T> query) throws IOException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    for (long backoffMillis = 10;
        ;
        backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS)) {
      try {
        return query.call();
      } catch (IOException e) {
        errorCount.incrementAndGet();
        errorSamples.offer(e.toString());
        if (stopwatch.elapsed().plusMillis(backoffMillis).compareTo(timeout) > 0) {
          throw e;
        }
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(backoffMillis));
      }
    }
  }
}
